#include "job/bootstrap/messages.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"
#include "job/bootstrap/rank_addresses.hpp"
#include "job/bootstrap/registry.hpp"

namespace sennit::bootstrap {
namespace {

const Member kMember{1, 3, test::rank_addresses(3, 2)[1]};
const std::vector<Answer> kAnswers{AddressTable{3, true, test::rank_addresses(20, 3)}, Rejoined{2, {kMember}},
                                   Refusal{Errc::timed_out, "late"}, Notice{Notice::Reason::running, {kMember}}};

TEST(Messages, SurviveTheRoundTrip) {
  const Request largest{Request::Kind::refresh,      9, std::vector(Request::kMaxMembers, kMember), 5, 6,
                        kMember.rank_address.address};
  EXPECT_EQ(decode_request(encode(largest)), largest);
  EXPECT_LE(encode(largest).size(), Request::kMaxBytes);
  const Request inquiry{.kind = Request::Kind::inquire, .root = Address::ipv4(1, 2)};
  EXPECT_EQ(decode_request(encode(inquiry)), inquiry);
  const Request question{.kind = Request::Kind::refresh, .question = 8};
  EXPECT_EQ(decode_request(encode(question)), question);
  EXPECT_EQ(decode_answer(encode(Rejoined{.question = 8})), Answer(Rejoined{.question = 8}));
  for (const Answer& answer : kAnswers) EXPECT_EQ(decode_answer(encode(answer)), answer);
}

TEST(Messages, HaveRoomForTheMostAdapters) {
  const std::vector<Ip> ips(kMostAdapters, kMember.rank_address.address.ip);
  const Request request{.members = std::vector(Request::kMaxMembers, kMember), .adapters = ips};
  EXPECT_EQ(decode_request(encode(request)), request);
  EXPECT_LE(encode(request).size(), Request::kMaxBytes);

  AddressTable table{.rank_addresses = test::rank_addresses(8000, 1)};
  for (const RankAddress& each : table.rank_addresses) table.adapters[each.address.ip] = ips;
  for (const Answer& answer :
       {Answer(table), Answer(Rejoined{.members = std::vector(8000, kMember), .adapters = table.adapters})}) {
    EXPECT_TRUE(decode_answer(encode(answer)) == answer);
    EXPECT_LE(encode(answer).size(), max_answer_bytes(8000));
  }
}

TEST(Messages, TheAddressTableOfTheLargeJobIsSmall) {
  EXPECT_LE(encode(AddressTable{.rank_addresses = test::rank_addresses(8000, 8)}).size(), 133'100U);
  EXPECT_LE(encode(AddressTable{.rank_addresses = test::rank_addresses(8000, 1)}).size(), max_answer_bytes(8000));
  EXPECT_LE(encode(Rejoined{1, std::vector(8000, kMember)}).size(), max_answer_bytes(8000));
}

TEST(Messages, ARefusalIsNeverASuccessAndItsTextIsPrintable) {
  EXPECT_EQ(decode_answer(encode(Refusal{Errc::ok, ""})), std::nullopt);
  EXPECT_EQ(decode_answer(encode(Refusal{Errc::closed, "a\033[2J"})), Answer(Refusal{Errc::closed, "a?[2J"}));
}

TEST(Messages, AreSafeToDecodeAndToActOnWhenDamaged) {
  Random random(1);
  Registry registry(3, 0);
  for (int i = 0; i < 100'000; ++i) {
    Message bytes = i % 2 ? encode(kAnswers[i / 2 % kAnswers.size()]) : encode(Request{.members = {kMember, kMember}});
    for (int flips = 0; flips < 2; ++flips) bytes[random.below(bytes.size())] = std::byte(random.below(4) * (i % 86));
    if (random.chance(0.3)) bytes.resize(random.below(bytes.size()));
    if (const auto request = decode_request(bytes)) registry.handle(*request);
    if (const auto answer = decode_answer(bytes)) {
      ASSERT_EQ(decode_answer(encode(*answer)), answer);
    }
  }
}

}  // namespace
}  // namespace sennit::bootstrap
