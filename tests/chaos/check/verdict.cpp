#include "chaos/check/verdict.hpp"

#include <cstring>

namespace sennit::chaos {
namespace {

constexpr int kExamplesOfCheck = 16;
/// One mishap breaks many operations. Examples begin with an incarnation, and two for each leave room for other
/// mishaps.
constexpr int kExamplesOfIncarnation = 2;
constexpr std::size_t kIncarnationText = 20;

}  // namespace

void Verdict::keep(const Example& example) {
  int of_check = 0, of_incarnation = 0;
  for (const Example& kept : examples) {
    of_check += kept.check == example.check;
    of_incarnation +=
        kept.check == example.check && std::memcmp(kept.text.data(), example.text.data(), kIncarnationText) == 0;
  }
  if (of_check < kExamplesOfCheck && of_incarnation < kExamplesOfIncarnation) examples.push_back(example);
}

void Verdict::add(const Verdict& other) {
  for (const Example& example : other.examples) keep(example);
  for (std::size_t check = 0; check < counts.size(); ++check) counts[check] += other.counts[check];
}

void Verdict::print() const {
  for (std::size_t check = 0; check < counts.size(); ++check) {
    const bool judged = memory_judged || static_cast<Check>(check) != Check::memory_flat;
    const char* otherwise = judged ? "ok" : "not judged: no incarnation was long enough";
    fmt::print("{:<20} {}\n", kCheckNames[check],
               counts[check] ? fmt::format("VIOLATED, {} times", counts[check]) : otherwise);
    for (const Example& example : examples) {
      if (static_cast<std::size_t>(example.check) == check) fmt::print("    {}\n", example.text.data());
    }
  }
}

std::string time_text(Instant time) { return fmt::format("{:.3f}", seconds(time)); }

std::string describe(IncarnationId owner, const Entry& entry) {
  return fmt::format("incarnation {}: {} (rank {}, incarnation {}, number {}, {} bytes, lane {}) posted {}, {}",
                     incarnation_text(owner), name(entry.kind), entry.rank, incarnation_text(entry.incarnation),
                     entry.sequence, entry.size, entry.lane, time_text(entry.posted),
                     entry.ended ? fmt::format("{} at {}", name(entry.code), time_text(entry.ended)) : "pending");
}

}  // namespace sennit::chaos
