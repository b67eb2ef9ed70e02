// Who sends the small messages ("notes") to whom. Destinations follow Zipf's law in Mandelbrot's form: the k-th most
// popular rank is chosen in proportion to 1 / (k + q). With q = ranks / 64 (at least 1) the most popular gets at most
// about 15 times its share at any size; plain Zipf would give it 840 times its share at 8,000 ranks.
//
// Each round of notes lines the senders up in a fresh random order and cuts that line into runs, one for each
// destination and as long as it is popular. So a receiver finds its senders without looking at anyone else's.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "night/options.hpp"
#include "night/plan/prng.hpp"
#include "night/plan/shuffle.hpp"

namespace sennit::night {

struct Note {
  int from = 0;
  int to = 0;
  std::size_t size_bytes = 0;
  std::uint64_t key = 0;
};

class NotePlan {
 public:
  static constexpr std::size_t kLargestBytes = 4096;

  NotePlan(const Options& options, int ranks);

  std::vector<Note> sent_by(int rank, std::uint32_t step) const;
  std::vector<Note> sent_to(int rank, std::uint32_t step) const;

  /// Bounds for one rank and one step.
  std::size_t most_sent() const;
  std::size_t most_received() const;

 private:
  struct Round {
    std::uint32_t step, number;
    Shuffle senders, popularity;
    double phase;  ///< Where the cuts fall between senders.
  };

  std::uint32_t rounds_in(std::uint32_t step) const;
  Round round(std::uint32_t step, std::uint32_t number) const;
  int run_start(int popularity, double phase) const;
  int drawn_by(int sender, const Round& round) const;
  Note note(int from, int to, const Round& round) const;

  Prng prng_;
  int ranks_;
  std::uint64_t step_bytes_;
  double flatness_;  ///< Mandelbrot's q.
  double senders_per_log_;
};

}  // namespace sennit::night
