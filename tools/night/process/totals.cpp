#include "night/process/totals.hpp"

#include <algorithm>
#include <vector>

#include "night/plan/tree.hpp"

namespace sennit::night {
namespace {

/// Above the tags of the steps.
constexpr std::uint32_t kTotalsTag = kTagLimit - 1;

void transfer(Library& library, Request::Kind kind, int peer, Totals& totals, std::vector<std::uint64_t>& counts) {
  library.post({kind, peer, kTotalsTag, 0, bytes_of(totals), 1});
  library.post({kind, peer, kTotalsTag, 0, std::as_writable_bytes(std::span(counts)), 2});
  for (std::vector<Library::Finished> finished; finished.size() < 2;) library.wait(finished);
}

}  // namespace

Totals& Totals::operator+=(const Totals& other) {
  tally += other.tally;
  cpu += other.cpu;
  longest_join = std::max(longest_join, other.longest_join);
  peak_bytes = std::max(peak_bytes, other.peak_bytes);
  library_peak_bytes = std::max(library_peak_bytes, other.library_peak_bytes);
  library_bytes += other.library_bytes;
  return *this;
}

void total_over_job(Library& library, Totals& totals, Library::Counters& counters) {
  using enum Request::Kind;
  const Tree tree(library.place());
  std::vector<std::uint64_t> counts;
  for (const auto& counter : counters) counts.push_back(counter.second);

  for (const int child : tree.children) {
    Totals their_totals;
    std::vector<std::uint64_t> their_counts(counts.size());
    transfer(library, receive, child, their_totals, their_counts);
    totals += their_totals;
    std::ranges::transform(counts, their_counts, counts.begin(), std::plus());
  }
  if (tree.parent) {
    transfer(library, send, *tree.parent, totals, counts);
    transfer(library, receive, *tree.parent, totals, counts);
  }
  for (const int child : tree.children) transfer(library, send, child, totals, counts);

  for (std::size_t index = 0; index < counts.size(); ++index) counters[index].second = counts[index];
}

}  // namespace sennit::night
