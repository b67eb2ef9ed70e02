// What this incarnation did to others' regions, and what others left in its own. Each fetched value is checked here
// (P3).
#include <algorithm>
#include <utility>

#include "chaos/check/digest.hpp"
#include "chaos/record/stamp.hpp"

namespace sennit::chaos {
namespace {

/// Our counter in a region may hold what earlier incarnations of our rank added.
constexpr Tally kUnknown{0, std::uint64_t{1} << 62};

void add_to(Tally& tally, const Entry& entry) {
  tally.least += entry.succeeded();
  tally.most += !entry.did_not_happen();
}

/// What our counter in one region can hold by now.
struct OwnCounter {
  Tally value = kUnknown;
  std::uint64_t in_doubt = 0;  ///< How many additions failed, may have happened, and have not shown in a fetch.
};

// Only this rank adds to the counter, and its additions take effect in order. So a fetch has one right answer, but
// for the additions that failed and may have happened. In a crowd those came from other endpoints, and so may yet land.
void follow_counter(const Entry& entry, OwnCounter& counter, Digest& digest) {
  if (entry.kind == Kind::fetch_add && entry.succeeded()) {
    const auto [least, most] = counter.value;
    if (entry.value < least || entry.value > most) {
      digest.verdict.violation(Check::once, "{}: it fetched {}, not {} to {}", describe(digest.incarnation(), entry),
                               entry.value, least, most);
    }
    const bool may_land_late = digest.totals.facts.workload == Workload::crowd && entry.value <= most;
    counter.in_doubt = may_land_late ? std::min(counter.in_doubt, most - entry.value) : 0;
    counter.value = {entry.value, entry.value + counter.in_doubt};
  }
  counter.in_doubt += !entry.succeeded() && !entry.did_not_happen();
  add_to(counter.value, entry);
}

void read_remains(const Record& record, Digest& digest) {
  const Region& region = record.memory().region;
  for (const Neighbour& neighbour : record.neighbours()) {
    const Plot& plot = region.plots[digest.remains.size()];
    Remains& remains = digest.remains.emplace_back(Remains{neighbour, plot.counter});
    for (std::size_t cell = 0; cell < kCells; ++cell) {
      const Stamp stamp = whole_payload(plot.cells[cell].bytes, rank_of(digest.incarnation())).value_or(Stamp{});
      remains.cells[cell] = {stamp.incarnation, plot.cells[cell].guard, stamp.sequence};
    }
  }
  const auto [least, most] = std::ranges::minmax(region.shared, {}, [](auto sum) { return sum % kOwnersAddend; });
  digest.totals.shared = {least % kOwnersAddend, most % kOwnersAddend};
}

}  // namespace

void digest_accesses(const Record& record, Digest& digest) {
  std::map<IncarnationId, Target> targets;
  std::map<IncarnationId, OwnCounter> counters;
  std::map<std::pair<IncarnationId, std::uint8_t>, std::uint32_t> landed;
  for (const Entry& entry : record.entries()) {
    if (entry.kind == Kind::landing && entry.incarnation != 0 &&
        std::exchange(landed[{entry.incarnation, entry.slot}], entry.sequence) >= entry.sequence) {
      digest.verdict.violation(Check::visible, "{}: it had landed before", describe(digest.incarnation(), entry));
    }
    if (!is_access(entry.kind)) continue;
    Target& target = targets[entry.incarnation];
    target.incarnation = entry.incarnation;
    if (entry.succeeded()) target.last_success_posted = entry.posted;
    if (entry.kind == Kind::write && entry.succeeded()) target.last_write[entry.slot] = entry.sequence;
    if (entry.kind == Kind::shared_add) add_to(target.shared, entry);
    if (entry.kind == Kind::fetch_add || entry.kind == Kind::add) {
      add_to(target.own, entry);
      follow_counter(entry, counters[entry.incarnation], digest);
    }
  }
  for (const auto& [incarnation, target] : targets) digest.targets.push_back(target);
  read_remains(record, digest);
}

}  // namespace sennit::chaos
