#include "chaos/lab/schedule.hpp"

#include <algorithm>

#include "chaos/dice.hpp"

namespace sennit::chaos {
namespace {

/// Every fourth worker is never ended, so that some lives see hundreds of others come and go.
constexpr int kSurvivorEvery = 4;

std::vector<Blow> menu(const LabOptions& options, bool survivor) {
  const Blow kill{"kill"}, pause{"pause"}, cut{"cut", {"mute", "deaf"}};
  std::vector<Blow> blows = {kill,
                             kill,
                             kill,
                             kill,
                             kill,
                             kill,
                             {"close"},
                             pause,
                             pause,
                             pause,
                             cut,
                             cut,
                             {"cut-out", {"mute"}},
                             {"cut-in", {"deaf"}},
                             {"narrow", {"narrow"}},
                             {"narrow", {"narrower"}},
                             {"loss", {"lossy"}},
                             {"storm", {"stormy"}}};
  std::erase_if(blows, [&](const Blow& blow) {
    return !options.kinds.empty() && std::ranges::find(options.kinds, blow.kind) == options.kinds.end();
  });
  if (blows.empty()) throw std::invalid_argument("there is no such kind of fault");
  if (survivor && options.kinds.empty()) {
    std::erase_if(blows, [](const Blow& blow) { return blow.kind == "kill" || blow.kind == "close"; });
  }
  return blows;
}

// Just short of what must fail nothing, about the deadline, and well beyond it.
Instant draw_length(Dice& dice, bool ends_life) {
  const std::uint64_t draw = dice.below(100);
  if (ends_life && draw < 25) return 0;
  if (draw < 45) return dice.between(10 * kMillisecond, 3 * kSecond);
  if (draw < 65) return dice.between(4 * kSecond, 4900 * kMillisecond);
  if (draw < 78) return dice.between(5 * kSecond, 10 * kSecond);
  return dice.between(11 * kSecond, 14 * kSecond);
}

}  // namespace

std::vector<Blow> schedule_for(const LabOptions& options, int worker) {
  Dice dice(options.seed, 1 + worker);
  const std::vector<Blow> choices = menu(options, worker % kSurvivorEvery == kSurvivorEvery - 1);
  std::vector<Blow> blows;
  for (int fault = worker; fault < options.faults; fault += options.workers()) {
    Blow& blow = blows.emplace_back(choices[dice.below(choices.size())]);
    const auto gap = static_cast<Instant>(options.gap_seconds * kSecond);
    // Some blows fall on a life that is still opening its sessions, or on a path that is still healing.
    const bool at_once = blows.size() > 1 && dice.one_in(8);
    blow.calm = at_once ? dice.between(0, 200 * kMillisecond) : dice.between(gap / 2, 3 * gap / 2);
    blow.length = draw_length(dice, blow.sets.empty() && blow.kind != "pause");
    blow.new_address = dice.one_in(4);
    blow.clock_set_back = dice.one_in(2);
  }
  return blows;
}

}  // namespace sennit::chaos
