#include "chaos/lab/schedule.hpp"

#include <algorithm>
#include <sstream>

#include "chaos/prng.hpp"

namespace sennit::chaos {
namespace {

/// Every fourth worker is never ended, so that some incarnations see hundreds of others come and go.
constexpr int kSurvivorEvery = 4;

const std::vector<std::pair<Blow, int>> kWeighted = {
    {{"kill"}, 6},
    {{"close"}, 1},
    {{"pause"}, 3},
    {{"cut", {"mute", "deaf"}}, 2},
    {{"cut-out", {"mute"}}, 1},
    {{"cut-in", {"deaf"}}, 1},
    {{"narrow", {"narrow"}}, 1},
    {{"narrower", {"narrower"}}, 1},
    {{"loss", {"lossy"}}, 1},
    {{"storm", {"stormy"}}, 1},
};

const std::vector<Blow> kOnlyIfAskedFor = {
    {"cut-host"},
    {"cut-two-hosts"},
    // The rest break one path of several, so they must fail nothing, however long they last.
    {"one-way"},
    {"blackhole", {"blackhole"}},
    {"apart", {"apart"}},
    {"unplug", {"first_unplugged"}},
    {"unplug-second", {"second_unplugged"}},
};

std::vector<Blow> menu(const std::vector<std::string>& kinds, bool survivor) {
  std::vector<Blow> blows;
  for (const auto& [blow, weight] : kWeighted) {
    const bool wanted =
        kinds.empty() ? !(survivor && blow.ends_incarnation()) : std::ranges::count(kinds, blow.kind) != 0;
    if (wanted) blows.insert(blows.end(), weight, blow);
  }
  std::ranges::copy_if(kOnlyIfAskedFor, std::back_inserter(blows),
                       [&](const Blow& blow) { return std::ranges::count(kinds, blow.kind) != 0; });
  if (blows.empty()) throw std::invalid_argument("there is no such kind of fault");
  return blows;
}

std::vector<Blow> scripted(const std::vector<std::string>& script, int worker) {
  std::vector<Blow> blows;
  for (std::string line : script) {
    std::ranges::replace(line, ':', ' ');
    int victim = 0;
    std::string kind;
    double wait = 0, length = 0;
    if (!(std::istringstream(line) >> victim >> kind >> wait >> length)) {
      throw std::invalid_argument("not WORKER:KIND:WAIT:LENGTH: " + line);
    }
    if (victim != worker) continue;
    Blow& blow = blows.emplace_back(menu({kind}, false).front());
    blow.wait = static_cast<Instant>(wait * kSecond);
    blow.length = static_cast<Instant>(length * kSecond);
  }
  return blows;
}

// Just short of what must fail nothing, about the deadline, and well beyond it.
Instant draw_length(Prng& prng, bool ends_incarnation) {
  const std::uint64_t draw = prng.below(100);
  if (ends_incarnation && draw < 25) return 0;
  if (draw < 45) return prng.between(10 * kMillisecond, 3 * kSecond);
  if (draw < 65) return prng.between(4 * kSecond, 4900 * kMillisecond);
  if (draw < 78) return prng.between(5 * kSecond, 10 * kSecond);
  return prng.between(11 * kSecond, 14 * kSecond);
}

}  // namespace

std::vector<Blow> schedule_for(const LabOptions& options, int worker) {
  if (!options.script.empty()) return scripted(options.script, worker);
  Prng prng(options.seed, 1 + worker);
  const std::vector<Blow> choices = menu(options.kinds, worker % kSurvivorEvery == kSurvivorEvery - 1);
  std::vector<Blow> blows;
  for (int fault = worker; fault < options.faults; fault += options.workers()) {
    Blow& blow = blows.emplace_back(choices[prng.below(choices.size())]);
    const auto gap = static_cast<Instant>(options.gap_seconds * kSecond);
    // Some blows fall on an incarnation that is still opening its sessions, or on a path that is still healing.
    const bool at_once = blows.size() > 1 && prng.one_in(8);
    blow.wait = at_once ? prng.between(0, 200 * kMillisecond) : prng.between(gap / 2, 3 * gap / 2);
    blow.length = draw_length(prng, blow.ends_incarnation());
    blow.new_address = prng.one_in(4) && options.ranks_each() == 2;
    if (blow.kind == "close" && options.workload == "job") blow.kind = "kill";  // SIGTERM would end the whole job.
    blow.clock_set_back = prng.one_in(2);
  }
  return blows;
}

}  // namespace sennit::chaos
