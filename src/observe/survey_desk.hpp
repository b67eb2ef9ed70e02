// An endpoint's part in `sennit top`. Whichever rank is asked answers for its whole machine, with the samples that the
// ranks there left in shared memory after the last question. Then it calls on them to take new ones. So a job that
// nobody looks at does nothing, and no rank waits for another. docs/internals/survey.md describes the whole.
#pragma once

#include <functional>

#include "base/random.hpp"
#include "base/rate_limit.hpp"
#include "link/shared_words.hpp"
#include "wire/survey.hpp"

namespace sennit::observe {

/// The latest sample that each rank of a machine took for each asker. It starts as zeros, and may lie in shared memory.
class SampleBoard {
 public:
  void post(const Address& asker, const wire::RankSample& sample, Time now);
  /// Nothing if that port has posted none, or is in the midst of it.
  std::optional<wire::RankSample> read(const Address& asker, std::uint16_t port);

 private:
  using Words = std::array<std::uint64_t, sizeof(wire::RankSample) / sizeof(std::uint64_t)>;
  struct Place {
    std::array<std::atomic<std::uint64_t>, std::tuple_size_v<Words>> words;
    std::atomic<std::uint64_t> checksum;
  };

  link::SharedTable<Place, 4096> places_;
};

class SurveyDesk {
 public:
  using Send = std::function<void(const wire::Survey& survey, const Address& to)>;
  using Visit = std::function<void(const Address&)>;
  /// Visits each rank of the job that this one knows of.
  using ForEachRank = std::function<void(const Visit&)>;

  SurveyDesk(SampleBoard& board, const Address& own, ForEachRank for_each_rank, std::uint64_t seed)
      : board_(board), own_(own), for_each_rank_(std::move(for_each_rank)), random_(seed) {}

  /// Call with each survey that has been verified. `sample` describes this rank, and is called at most once.
  void take(const wire::Survey& survey, const std::function<wire::RankSample()>& sample, const Send& send, Time now);

 private:
  void forward(wire::Survey survey, const Send& send, Time now);
  std::vector<std::uint16_t> neighbours_for(const wire::Survey& question) const;
  std::vector<Address> draw_contacts();

  SampleBoard& board_;
  const Address own_;
  const ForEachRank for_each_rank_;
  Random random_;
  /// They bound what a replayed survey can cost. Askers are hashed onto them, and each is enough for five.
  std::vector<RateLimit> limits_ = std::vector(16, RateLimit(std::chrono::milliseconds(50), 8));
  /// Enough for all of a round's packets, which one rank forwards if the asker's own first adapter is dead.
  RateLimit forwarding_limit_{std::chrono::microseconds(100), 2048};
};

}  // namespace sennit::observe
