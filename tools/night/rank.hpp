// One rank of a lock-step job, as a state machine without I/O or clock. To run a job: construct every rank, make their
// windows reachable, `start` them, and feed each its completions until all are `done`.
#pragma once

#include <memory>
#include <vector>

#include "night/backend.hpp"
#include "night/checkpoint.hpp"
#include "night/options.hpp"
#include "night/tally.hpp"

namespace sennit::night {

class Rank {
 public:
  /// Allocates from the back end, and posts nothing yet.
  Rank(const Options& options, Place place, Backend& backend, const Checkpoint& from = {});
  ~Rank();

  void start(Time now);
  /// A request has succeeded, or the computing is over. `size_bytes` matters for receives only.
  void complete(Token token, std::size_t size_bytes, Time now);

  /// All steps are over and nothing is pending.
  bool done() const;
  /// Warm-up steps included.
  std::uint32_t steps_done() const;
  const Tally& tally() const;
  /// From one all-reduce to the next, after the warm-up. Rank 0's are the job's.
  const std::vector<Duration>& step_times() const;
  /// Moves the checkpoint that this rank started from on, as far as it knows that all ranks have got.
  void update(Checkpoint& checkpoint) const;

 private:
  class Steps;
  std::unique_ptr<Steps> steps_;
};

}  // namespace sennit::night
