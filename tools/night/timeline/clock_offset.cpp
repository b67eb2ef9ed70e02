#include "night/timeline/clock_offset.hpp"

#include <algorithm>

#include "base/clock.hpp"
#include "night/plan/tree.hpp"

namespace sennit::night {
namespace {

/// Above the tags of the steps, and below that of the totals.
constexpr std::uint32_t kClockTag = kTagLimit - 2;
constexpr int kRoundTrips = 8;

struct ClockReply {
  Time time;  ///< On the first rank's clock.
  Duration error;
};

}  // namespace

ClockOffset measure_clock_offset(Library& library, std::span<const int> ranks) {
  ClockReply reply{};
  const auto pass = [&](Request::Kind kind, int member) {
    library.post({kind, ranks[member], kClockTag, 0, bytes_of(reply), 1});
    for (std::vector<Library::Finished> finished; finished.empty();) library.wait(finished);
  };
  const auto place = std::ranges::find(ranks, library.place().rank) - ranks.begin();
  const Tree tree({static_cast<int>(place), static_cast<int>(ranks.size())});

  ClockOffset best{.error = tree.parent ? kForever : Duration::zero()};
  for (int trip = 0; tree.parent && trip < kRoundTrips; ++trip) {
    const Time asked = now();
    pass(Request::Kind::send, *tree.parent);
    pass(Request::Kind::receive, *tree.parent);
    const Duration one_way = (now() - asked) / 2;
    if (reply.error + one_way < best.error) best = {reply.time - (asked + one_way), reply.error + one_way};
  }
  for (const int child : tree.children) {
    for (int trip = 0; trip < kRoundTrips; ++trip) {
      pass(Request::Kind::receive, child);
      reply = {now() + best.behind, best.error};
      pass(Request::Kind::send, child);
    }
  }
  return best;
}

}  // namespace sennit::night
