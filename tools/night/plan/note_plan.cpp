#include "night/plan/note_plan.hpp"

#include <algorithm>
#include <cmath>

namespace sennit::night {
namespace {

constexpr std::uint64_t kBulkBytesPerNote = kNightBytes / kNightNotes;
constexpr std::uint32_t kStepsOfFame = 25;  // Then other ranks become the popular ones.
constexpr double kRanksPerHotSpot = 64;
constexpr std::size_t kSmallestBytes = 8;
constexpr int kOctaves = 9;
static_assert(kSmallestBytes << kOctaves == NotePlan::kLargestBytes);

}  // namespace

NotePlan::NotePlan(const Options& options, int ranks)
    : prng_(options.seed),
      ranks_(ranks),
      step_bytes_(options.step_bytes),
      flatness_(std::max(1.0, ranks / kRanksPerHotSpot)),
      senders_per_log_(ranks / std::log1p(ranks / flatness_)) {}

std::vector<Note> NotePlan::sent_by(int rank, std::uint32_t step) const {
  std::vector<Note> notes;
  for (std::uint32_t number = 0; number < rounds_in(step); ++number) {
    const Round current = round(step, number);
    const int drawn = drawn_by(rank, current);
    notes.push_back(note(rank, drawn == rank ? (rank + 1) % ranks_ : drawn, current));
  }
  return notes;
}

std::vector<Note> NotePlan::sent_to(int rank, std::uint32_t step) const {
  std::vector<Note> notes;
  const int previous = (rank + ranks_ - 1) % ranks_;
  for (std::uint32_t number = 0; number < rounds_in(step); ++number) {
    const Round current = round(step, number);
    const int popularity = current.popularity.position_of(rank);
    const int end = run_start(popularity + 1, current.phase);
    for (int position = run_start(popularity, current.phase); position < end; ++position) {
      if (const int sender = current.senders.at(position); sender != rank) notes.push_back(note(sender, rank, current));
    }
    // A rank that draws itself writes to the next one instead.
    if (drawn_by(previous, current) == previous) notes.push_back(note(previous, rank, current));
  }
  return notes;
}

std::size_t NotePlan::most_sent() const { return (step_bytes_ + kBulkBytesPerNote - 1) / kBulkBytesPerNote; }

std::size_t NotePlan::most_received() const { return most_sent() * (run_start(1, 0) + 2); }

std::uint32_t NotePlan::rounds_in(std::uint32_t step) const {
  return (step + 1) * step_bytes_ / kBulkBytesPerNote - step * step_bytes_ / kBulkBytesPerNote;
}

NotePlan::Round NotePlan::round(std::uint32_t step, std::uint32_t number) const {
  Random random(prng_(Draw::note_senders, step, number));
  return {step, number, Shuffle(ranks_, random.next()), Shuffle(ranks_, prng_(Draw::popularity, step / kStepsOfFame)),
          random.fraction()};
}

int NotePlan::run_start(int popularity, double phase) const {
  if (popularity == ranks_) return ranks_;
  return static_cast<int>(senders_per_log_ * std::log1p(popularity / flatness_) + phase);
}

int NotePlan::drawn_by(int sender, const Round& round) const {
  const int position = round.senders.position_of(sender);
  int low = 0, high = ranks_;
  while (high - low > 1) {
    const int middle = (low + high) / 2;
    (run_start(middle, round.phase) <= position ? low : high) = middle;
  }
  return round.popularity.at(low);
}

Note NotePlan::note(int from, int to, const Round& round) const {
  Random random(prng_(Draw::note, round.step, round.number, from));
  const std::size_t octave_start = kSmallestBytes << random.below(kOctaves);
  return {from, to, octave_start + random.below(octave_start + 1), random.next()};
}

}  // namespace sennit::night
