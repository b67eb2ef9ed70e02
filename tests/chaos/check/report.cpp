#include <algorithm>
#include <numeric>
#include <set>

#include "chaos/check/checks.hpp"

namespace sennit::chaos {
namespace {

Workload workload_of(const History& history) {
  return history.digests.empty() ? Workload::operations : history.digests.front().totals.facts.workload;
}

void print_faults(const History& history) {
  std::map<std::string, int> kinds;
  for (const Fault& fault : history.faults) ++kinds[fault.kind];
  fmt::print("faults: {}", history.faults.size());
  for (const auto& [kind, count] : kinds) fmt::print(", {} {}", count, kind);
  Instant longest = 0;
  std::size_t stalls = 0;
  for (const Digest& digest : history.digests) {
    for (const auto& [begin, end] : digest.noted({Note::Topic::starved}))
      ++stalls, longest = std::max(longest, end - begin);
  }
  fmt::print("\nlives: {} recorded, {} lost; {} waits for a processor of 0.1 s or more, the longest {:.3f} s\n",
             history.digests.size(), history.lost_incarnations(), stalls, seconds(longest));
}

void print_operations(const History& history, const Figures& figures, Verdict& verdict) {
  Digest::Totals sum;
  for (const Digest& digest : history.digests) {
    for (std::size_t kind = 0; kind < kKinds; ++kind) {
      sum.posted[kind] += digest.totals.posted[kind];
      sum.succeeded[kind] += digest.totals.succeeded[kind];
    }
    sum.tiny += digest.totals.tiny;
    sum.huge += digest.totals.huge;
    sum.bytes += digest.totals.bytes;
    sum.found_after_death += digest.totals.found_after_death;
  }
  fmt::print("{:<20} {:>12} {:>12}  longest to an error\n", "", "posted", "succeeded");
  for (std::size_t kind = 0; kind < kKinds; ++kind) {
    if (sum.posted[kind] == 0) continue;
    const Instant longest = figures.longest_to_error[kind];
    fmt::print("{:<20} {:>12} {:>12}  {}\n", kKindNames[kind], sum.posted[kind], sum.succeeded[kind],
               longest != 0 ? fmt::format("{:.3f} s", seconds(longest)) : "");
  }
  const auto landings = sum.posted[static_cast<std::size_t>(Kind::landing)];
  fmt::print("operations: {}, moving {:.2f} GB\n", std::reduce(sum.posted.begin(), sum.posted.end()) - landings,
             static_cast<double>(sum.bytes) / 1e9);
  fmt::print("payloads: {} under 32 bytes, {} over 512 KiB\n", sum.tiny, sum.huge);
  fmt::print("failed: {} with an absent peer, {} after 5 s of silence; {} receives were half filled\n",
             figures.failed_by_death, figures.failed_by_silence, figures.half_received);
  fmt::print("seen: {} messages only in a killed receiver's memory; {} sends timed against their receives\n",
             sum.found_after_death + figures.tiny_after_death, figures.timed_sends);
  fmt::print("longest time to an error: {:.3f} s ({:.3f} s where the owner ran throughout, {:.3f} s half received)\n",
             seconds(std::ranges::max(figures.longest_to_error)), seconds(figures.longest_undisturbed),
             seconds(figures.longest_half_received));
  fmt::print("longest interval on an untroubled path: {:.3f} s\n", seconds(figures.longest_interval));
  const std::vector<Kind> needed = workload_of(history) == Workload::crowd
                                       ? std::vector{Kind::fetch_add}
                                       : std::vector{Kind::send, Kind::write, Kind::read, Kind::fetch_add};
  for (const Kind kind : needed) {
    if (sum.succeeded[static_cast<std::size_t>(kind)] == 0)
      verdict.violation(Check::progress, "no {} succeeded", name(kind));
  }
}

}  // namespace

bool check_and_report(const CheckOptions& options) {
  std::vector<Digest> digests;
  std::set<std::filesystem::path> incarnations;
  for (const auto& file : files_under(options.folders, Digest::kExtension)) {
    if (incarnations.insert(file.filename()).second) digests.push_back(Digest::load(file));
  }
  const History history(std::move(digests), options.faults.empty() ? std::vector<Fault>() : read_faults(options.faults),
                        static_cast<Instant>(options.skew_seconds * kSecond));
  Verdict verdict;
  Figures figures;
  print_faults(history);
  for (const Digest& digest : history.digests) {
    verdict.add(digest.verdict);
    check_footprint(digest, verdict);
  }
  for (const Fault& fault : history.faults) {
    if (fault.kind != "crash") continue;
    verdict.violation(Check::no_crash, "the worker at rank {} had ended by itself, or would not close, at {}",
                      fault.ranks.begin()->first, time_text(fault.time.begin));
  }
  if (!options.records_can_be_lost && history.lost_incarnations() != 0) {
    verdict.violation(Check::delivered, "{} incarnations were heard from, and left no record",
                      history.lost_incarnations());
  }
  check_messages(history, verdict, figures);
  check_regions(history, verdict);
  check_paths(history, verdict, figures);
  print_operations(history, figures, verdict);
  verdict.print();
  fmt::print("{}\n", verdict.clean() ? "no violation" : "PROMISES BROKEN");
  return verdict.clean();
}

}  // namespace sennit::chaos
