// Random sends, receives and peeks over tiny budgets, held against a reference matcher that has no budgets at all.
#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "scarce_memory.hpp"
#include "world.hpp"

namespace sennit::messaging::test {
namespace {

constexpr std::size_t kNodes = 3;

struct Sent {
  std::size_t index;
  PeerIndex from, to;
  Tag tag;
  bool untagged;
  Data data;
  std::size_t session;  ///< How many had ended between the two when it was posted.
  bool taken = false;   ///< By the reference.
  std::optional<Status> status;
};

struct Posted {
  PeerIndex node, source;
  Tag tag, ignore;
  bool untagged;
  std::optional<PeekAction> peek;
  bool multi = false;
  Data buffer;
  std::size_t arrived_before = 0;  ///< Messages with lower numbers had arrived when it was posted.
  std::vector<Report> reports;
  std::optional<Report> of_claim;

  bool matches(const Sent& sent) const {
    return sent.to == node && (source == kAnySource || source == sent.from) && untagged == sent.untagged &&
           (untagged || ((tag ^ sent.tag) & ~ignore) == 0);
  }
};

enum class Trouble { none, cuts, scarce_memory };

class Run {
 public:
  Run(std::uint64_t seed, Trouble trouble)
      : random_(seed), trouble_(trouble), world_(kNodes, tiny_settings(), seed), tags_(1 + random_.below(24)) {}

  void play() {
    const std::uint64_t eagerness = random_.below(12);
    for (int phase = 0; phase < 6; ++phase) {
      const double sending = random_.fraction();
      for (std::uint64_t count = random_.below(phase == 0 ? 300 : 100); count > 0; --count) {
        act(sending);
        for (std::uint64_t steps = random_.below(eagerness + 1); steps > 0; --steps) world_.step();
        collect();
      }
      if (random_.chance(0.5)) settle();
    }
    settle();
    check_against_reference();
    check_that_all_ends();
  }

  const Statistics& statistics() { return world_[kA].statistics; }
  std::uint64_t cuts() const { return world_.cuts; }

 private:
  template <class T>
  T one_of(std::initializer_list<T> choices) {
    return choices.begin()[random_.below(choices.size())];
  }

  Settings tiny_settings() {
    Settings settings;
    settings.unexpected_messages = one_of<std::size_t>({0, 1, 2, 3, 8, 30, 1000});
    settings.unexpected_bytes = one_of<std::size_t>({0, 100, 1000, 100000});
    settings.eager_bytes = one_of<std::size_t>({0, 50, 300, 5000});
    settings.send_queue = one_of<std::size_t>({8, 1000, 1000});
    return settings;
  }

  // Most traffic goes to one node, so that its queues get deep.
  PeerIndex receiver() { return random_.chance(0.8) ? kA : world_.any_node(); }
  std::size_t any_size() { return random_.below(one_of<std::size_t>({1, 41, 41, 400, 3000})); }
  std::size_t session(PeerIndex one, PeerIndex other) { return world_[one].sessions_ended[number(other)]; }

  void act(double sending) {
    if (trouble_ == Trouble::cuts && random_.chance(0.01)) return world_.cut(kA, world_.any_node());
    if (random_.chance(0.03) && !posted_.empty()) {
      const std::size_t index = posted_.size() - 1 - random_.below(std::min<std::size_t>(posted_.size(), 8));
      world_[posted_[index].node]->cancel(context(index));
    } else if (random_.chance(0.1) && !claims_.empty()) {
      take_claim();
    } else if (random_.chance(sending)) {
      send();
    } else {
      post();
    }
  }

  template <class Byte>
  std::vector<std::span<Byte>> split(std::span<Byte> bytes) {
    std::vector<std::span<Byte>> pieces;
    while (random_.chance(0.3) && pieces.size() < 5) {
      pieces.push_back(bytes.first(random_.below(bytes.size() + 1)));
      bytes = bytes.subspan(pieces.back().size());
    }
    pieces.push_back(bytes);
    return pieces;
  }

  void send() {
    const std::size_t index = sent_.size();
    const PeerIndex from = world_.any_node(), to = receiver();
    Sent& sent = sent_.emplace_back(Sent{index, from, to, random_.below(tags_), random_.chance(0.15),
                                         pattern(any_size(), index), session(from, to)});
    const auto pieces = split(ConstBytes(sent.data));
    const SendOptions options{
        .context = context(index), .data = index, .untagged = sent.untagged, .copy = random_.chance(0.1)};
    const bool is_plain = index % 2 == 0 && pieces.size() == 1 && !options.untagged && !options.copy;
    const Status status = with_scarce_memory([&]() -> Status {
      if (is_plain && world_[from]->send_plain<PlainSend::signaled>(to, sent.tag, pieces[0], options)) return {};
      return world_[from]->send(to, sent.tag, pieces, options);
    });
    if (!status.ok()) sent_.pop_back();
  }

  void post() {
    const std::size_t index = posted_.size();
    Posted& posted = posted_.emplace_back(Posted{receiver(), random_.chance(0.4) ? kAnySource : world_.any_node(),
                                                 random_.below(tags_), one_of<Tag>({0, 0, 0, 1, 6, 9, ~Tag{0}}),
                                                 random_.chance(0.12)});
    if (random_.chance(0.3)) posted.peek = one_of({PeekAction::look, PeekAction::claim, PeekAction::discard});
    posted.multi = posted.untagged && !posted.peek && random_.chance(0.4);
    posted.buffer.resize(random_.chance(0.1) ? any_size() : 3000);
    posted.arrived_before = arrived_;
    ReceiveOptions options{.context = context(index), .ignore = posted.ignore, .untagged = posted.untagged};
    if (posted.multi) options.multi_min_free = random_.below(2900);
    const auto pieces = posted.multi ? std::vector{Bytes(posted.buffer)} : split(Bytes(posted.buffer));
    Node& node = world_[posted.node];
    const bool is_plain =
        index % 2 == 0 && pieces.size() == 1 && !posted.untagged && !posted.peek && posted.source != kAnySource;
    const Status status = with_scarce_memory([&]() -> Status {
      if (is_plain && node->receive_plain(posted.source, posted.tag, pieces[0], options)) return {};
      return posted.peek ? node->peek(posted.source, posted.tag, *posted.peek, options)
                         : node->receive(posted.source, posted.tag, pieces, options);
    });
    if (!status.ok()) posted_.pop_back();
  }

  void take_claim() {
    std::swap(claims_[random_.below(claims_.size())], claims_.back());
    Posted& posted = posted_[claims_.back()];
    const Claim claim = posted.reports[0].claim;
    const ReceiveOptions options{.context = context(claims_.back())};
    Node& node = world_[posted.node];
    const Status status =
        random_.chance(0.7) ? node->receive_claimed(claim, posted.buffer, options) : node->discard(claim, options);
    EXPECT_TRUE(status.ok());
    claims_.pop_back();
  }

  void settle() {
    world_.settle();
    collect();
    arrived_ = sent_.size();
  }

  // Receivers first: a send that succeeds must find its message placed by now (P1).
  void collect() {
    std::vector<Report> sends;
    for (std::uint32_t node = 0; node < kNodes; ++node) {
      for (const Report& report : std::exchange(world_[PeerIndex{node}].reports, {})) {
        report.operation == Operation::send ? sends.push_back(report) : note_received(report);
      }
    }
    for (const Report& report : sends) {
      const auto index = reinterpret_cast<std::uintptr_t>(report.context);
      EXPECT_FALSE(std::exchange(sent_[index].status, report.status)) << "a second completion";
      EXPECT_TRUE(!report.status.ok() || std::ranges::count(placed_, index) == 1) << "false success";
      EXPECT_TRUE(trouble_ != Trouble::none || closing_ || report.status.ok() || report.status == Errc::truncated);
      Data().swap(sent_[index].data);  // For the address sanitizer.
    }
  }

  void note_received(const Report& report) {
    const auto index = reinterpret_cast<std::uintptr_t>(report.context);
    Posted& posted = posted_[index];
    const bool of_claim = posted.peek && report.operation != Operation::peek;
    if (of_claim) {
      EXPECT_FALSE(std::exchange(posted.of_claim, report));
      EXPECT_TRUE(!report.has_data || report.data == posted.reports[0].data);
    } else {
      EXPECT_TRUE(posted.reports.empty() || (posted.multi && !posted.reports.back().buffer_released));
      posted.reports.push_back(report);
    }
    if (!report.status.ok() && report.status != Errc::truncated) return;
    if (!of_claim && posted.peek == PeekAction::claim) return claims_.push_back(index);
    if (posted.peek != PeekAction::look) placed_.push_back(report.data);
    if (report.operation != Operation::receive) return;
    EXPECT_EQ(report.status == Errc::truncated, report.size < report.message_size);
    const std::byte* start = posted.multi ? report.buffer : posted.buffer.data();
    EXPECT_TRUE(Data(start, start + report.size) == pattern(report.size, report.data)) << "wrong bytes";
  }

  /// The reference: the earliest message from that sender, in that session, that no earlier receive has taken.
  Sent* earliest(const Posted& posted, PeerIndex from, std::size_t session) {
    const auto found = std::ranges::find_if(sent_, [&](const Sent& sent) {
      return !sent.taken && sent.from == from && sent.session == session && posted.matches(sent);
    });
    return found == sent_.end() ? nullptr : &*found;
  }

  // Which sender a wildcard gets is a race, so the reference follows the library in that, and in that alone.
  void check_against_reference() {
    for (Posted& posted : posted_) {
      const bool open = posted.reports.empty() || (posted.multi && !posted.reports.back().buffer_released);
      EXPECT_FALSE(open && posted.peek) << "a peek hangs";
      std::ranges::sort(posted.reports, {}, &Report::data);
      for (const Report& report : posted.reports) {
        if (!report.has_data) continue;
        Sent& sent = sent_[report.data];
        ASSERT_EQ(&sent, earliest(posted, report.from, sent.session)) << "out of order, or delivered twice";
        sent.taken = posted.peek != PeekAction::look;
      }
      const bool found_nothing = !open && posted.reports[0].status == Errc::no_message;
      for (std::uint32_t from = 0; from < kNodes && (open || found_nothing); ++from) {
        const Sent* missed = earliest(posted, PeerIndex{from}, session(PeerIndex{from}, posted.node));
        const bool had_arrived = missed && (open || missed->index < posted.arrived_before);
        ASSERT_FALSE(had_arrived) << (open ? "a receive is stuck" : "a peek missed a message");
      }
    }
  }

  void check_that_all_ends() {
    closing_ = true;
    claims_.clear();
    for (std::uint32_t node = 0; node < kNodes; ++node) world_[PeerIndex{node}]->begin_close();
    settle();
    for (std::uint32_t node = 0; node < kNodes; ++node) EXPECT_TRUE(world_[PeerIndex{node}]->settled());
    for (const Sent& sent : sent_) EXPECT_TRUE(sent.status);
    for (const Posted& posted : posted_) EXPECT_FALSE(posted.reports.empty());
    EXPECT_TRUE(trouble_ != Trouble::none || world_.cuts == 0);
  }

  Random random_;
  Trouble trouble_;
  World world_;
  Tag tags_;
  std::deque<Sent> sent_;
  std::deque<Posted> posted_;
  std::vector<std::size_t> claims_, placed_;
  std::size_t arrived_ = 0;
  bool closing_ = false;
};

void fuzz(Trouble trouble) {
  std::map<std::string, std::uint64_t> marks;
  for (std::uint64_t seed = 0; seed < fuzz_runs() && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    const ScarceMemory memory(trouble == Trouble::scarce_memory ? 0.05 : 0, seed);
    Run run(seed, trouble);
    run.play();
    run.statistics().for_each([&](const char* name, const char*, std::uint64_t value) { marks[name] += value; });
    marks["cuts"] += run.cuts();
  }
  EXPECT_EQ(marks["cuts"] > 0, trouble != Trouble::none) << "the trouble never came";
  for (const char* name :
       {"unexpected_with_payload", "unexpected_header_only", "unexpected_held", "unexpected_matched_in_flight",
        "candidates_accepted", "candidates_declined", "held_headers_resent", "held_bypassed", "peeks_deferred"}) {
    EXPECT_GT(marks[name], 0U) << name << " was never reached";
  }
}

TEST(MatchingFuzz, AgreesWithTheReference) { fuzz(Trouble::none); }
TEST(MatchingFuzz, AgreesWhileSessionsEnd) { fuzz(Trouble::cuts); }
TEST(MatchingFuzz, AgreesWhileMemoryRunsOut) { fuzz(Trouble::scarce_memory); }

}  // namespace
}  // namespace sennit::messaging::test
