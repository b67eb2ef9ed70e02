#include "job/bootstrap/root_proxy.hpp"

#include <gtest/gtest.h>

#include "job/bootstrap/rank_addresses.hpp"

namespace sennit::bootstrap {
namespace {

using namespace std::chrono_literals;

/// A job's own server, and the contact point of a machine whose spares repeat their inquiries until they are referred.
class RootProxyTest : public testing::Test {
 protected:
  static constexpr Rank kFounders = 4, kSpares = 200, kSlots = kFounders + kSpares;
  static constexpr JobName kName = 2;
  static constexpr membership::Shape kShape{.first_size = kFounders};
  static constexpr Duration kTick = 10ms;

  static Address address_of(Rank rank) { return Address::ipv4(0x0a000002, static_cast<std::uint16_t>(100 + rank)); }
  Request inquiry_of(Rank rank) const {
    const bool is_founder = rank < kFounders;
    return {.kind = Request::Kind::inquire,
            .epoch = is_founder ? 1U : 0U,
            .members = {{rank, kSlots, {}}},
            .name = kName,
            .reply_to = address_of(rank),
            .shape = kShape,
            .root = is_founder ? Address{} : root_address};
  }
  void deliver(const RootProxy::Replies& replies) {
    for (const auto& [to, answer] : replies) {
      if (to != contact_point) heard.insert_or_assign(to, answer);
    }
  }
  void from_root(const RootProxy::Replies& replies) {
    for (const auto& [to, answer] : replies) {
      if (to == contact_point) deliver(proxy.take_answer(answer, time));
    }
  }
  /// The ranks from `first` to before `end` inquire, each at its own moment of the period.
  void run(Duration length, Rank first, Rank end = kSlots) {
    for (const Time until = time + length; time < until; time += kTick) {
      const auto turn = static_cast<Rank>(time.time_since_epoch() % kRepeatPeriod / kTick);
      for (Rank rank = turn; rank < end; rank += kRepeatPeriod / kTick) {
        const auto last = heard.find(address_of(rank));
        const bool is_referred = last != heard.end() && std::holds_alternative<Rejoined>(last->second);
        if (rank >= first && !is_referred) deliver(proxy.take_inquiry(inquiry_of(rank), time));
      }
      const std::optional<Request> request = proxy.next_request(time);
      if (!request) continue;
      ++requests_at_root;
      deliver(proxy.request_ended(root.has_value(), time));
      if (root) from_root(root->handle(*request, time));
    }
  }
  void announce(std::vector<Member> members) {
    from_root(
        root->handle({.kind = Request::Kind::announce, .members = std::move(members), .job = 9, .name = kName}, time));
  }
  void start_job() { announce({{0, kSlots, test::rank_addresses(1, 1)[0]}}); }
  template <class Kind>
  std::size_t that_heard() const {
    return std::ranges::count_if(heard, [](const auto& entry) { return std::holds_alternative<Kind>(entry.second); });
  }
  std::size_t that_heard(Notice::Reason reason) const {
    return std::ranges::count_if(heard, [&](const auto& entry) { return entry.second == Answer(Notice{reason, {}}); });
  }

  const Address root_address = Address::ipv4(0x0a000001, 7), contact_point = Address::ipv4(0x0a000002, 7);
  std::optional<Registry> root{std::in_place, kSlots, kName};
  RootProxy proxy{{root_address, kSlots, kName, kShape}, contact_point};
  std::map<Address, Answer> heard;
  Time time = Time{} + 1h;
  int requests_at_root = 0;
};

TEST_F(RootProxyTest, AsksAsOftenAsOneSpareAndRefersAllAtOnce) {
  run(20s, kFounders);
  EXPECT_LE(requests_at_root, 15);
  EXPECT_EQ(that_heard(Notice::Reason::admitted), kSpares);
  start_job();
  EXPECT_EQ(that_heard<Rejoined>(), kSpares);
  EXPECT_EQ(proxy.due(), kNever);
}

TEST_F(RootProxyTest, AMachineThatComesLateAsksOnceInAPeriod) {
  start_job();
  run(kRepeatPeriod, kFounders);
  EXPECT_EQ(that_heard<Rejoined>(), kSpares);
  EXPECT_EQ(requests_at_root, 1);
}

TEST_F(RootProxyTest, LeavesTheReferralToTheMachinesFoundersUntilTheyHaveDied) {
  run(4s, 0);
  start_job();
  run(10s, 0);
  EXPECT_EQ(that_heard<Rejoined>(), 0);
  requests_at_root = 0;
  run(kInquiryLifetime + kRepeatPeriod, kFounders);
  EXPECT_EQ(that_heard<Rejoined>(), kSpares);
  EXPECT_LE(requests_at_root, 4);
}

TEST_F(RootProxyTest, TellsAllWhenTheRootComesAndGoes) {
  root.reset();
  run(4s, kFounders);
  EXPECT_EQ(that_heard(Notice::Reason::no_root), kSpares);
  root.emplace(kSlots, kName);
  run(kShortestInquiryGap + kTick, kFounders);
  EXPECT_EQ(that_heard(Notice::Reason::admitted), kSpares);
  root.reset();
  run(kRepeatPeriod, kFounders);
  EXPECT_EQ(that_heard(Notice::Reason::no_root), kSpares);
}

TEST_F(RootProxyTest, PassesTheEndOfTheJobOnAndDoesNotKeepIt) {
  run(4s, kFounders);
  start_job();
  heard.clear();
  announce({});
  time += kRepeatPeriod;
  run(kRepeatPeriod + kShortestInquiryGap + kTick, kFounders);
  EXPECT_GE(that_heard<Refusal>(), kSpares - 2 * kShortestInquiryGap / kTick);
  root.emplace(kSlots, kName);
  run(2 * kRepeatPeriod, kFounders);
  EXPECT_EQ(that_heard(Notice::Reason::admitted), kSpares);
}

TEST_F(RootProxyTest, StopsAskingForSparesThatHaveGone) {
  run(4s, kFounders);
  run(kInquiryLifetime + kRepeatPeriod, kSlots);
  EXPECT_EQ(proxy.due(), kNever);
}

TEST_F(RootProxyTest, SendsAwayASpareOfAnotherNameRootSizeOrShape) {
  std::vector<Request> others(5, inquiry_of(kFounders));
  ++others[0].name;
  ++others[1].root.port;
  ++others[2].members[0].job_size;
  ++others[3].shape.first_size;
  others[4].members.clear();
  for (const Request& other : others)
    EXPECT_EQ(proxy.take_inquiry(other, time).at(0).answer, Answer(Notice{Notice::Reason::other_job, {}}));
  EXPECT_EQ(proxy.due(), kNever);
}

}  // namespace
}  // namespace sennit::bootstrap
