#include <algorithm>

#include "chaos/check/checks.hpp"

namespace sennit::chaos {
namespace {

/// Pools fill for a while, so only a long incarnation shows a leak: its last third is held against its middle third.
constexpr Instant kLongIncarnation = 600 * kSecond;
constexpr double kFlatGrowth = 1.1;
constexpr std::uint64_t kFlatBytes = 1 << 20;
constexpr std::uint32_t kFlatDescriptors = 16;

}  // namespace

void check_footprint(const Digest& digest, Verdict& verdict) {
  const Instant birth = birth_of(digest.incarnation()), length = digest.totals.facts.last_sign - birth + 1;
  if (length < kLongIncarnation) return;
  verdict.memory_judged = true;
  std::array<Note, 3> peaks{};
  for (const Note& note : digest.notes) {
    if (note.topic != Note::Topic::footprint) continue;
    Note& peak = peaks.at(std::clamp<Instant>(3 * (note.begin - birth) / length, 0, 2));
    peak.resident_bytes = std::max(peak.resident_bytes, note.resident_bytes);
    peak.descriptors = std::max(peak.descriptors, note.descriptors);
  }
  const std::string text =
      fmt::format("incarnation {}, peaks in the thirds of {:.0f} s: {}, {}, {} KiB; {}, {}, {} descriptors",
                  incarnation_text(digest.incarnation()), seconds(length), peaks[0].resident_bytes >> 10,
                  peaks[1].resident_bytes >> 10, peaks[2].resident_bytes >> 10, peaks[0].descriptors,
                  peaks[1].descriptors, peaks[2].descriptors);
  fmt::print("memory: {}\n", text);
  if (peaks[2].resident_bytes > peaks[1].resident_bytes * kFlatGrowth + kFlatBytes ||
      peaks[2].descriptors > peaks[1].descriptors + kFlatDescriptors) {
    verdict.violation(Check::memory_flat, "{}", text);
  }
}

}  // namespace sennit::chaos
