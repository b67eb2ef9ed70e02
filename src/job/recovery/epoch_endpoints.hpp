// The two endpoints of a rank, the application's and the collectives', from one epoch to the next.
//
// Ending an epoch ends every operation on both, whoever it waits for, and all that they knew of their peers. Only their
// sockets live on, in the endpoints of the next epoch. These answer from then on, and become the job's in `recover`.
#pragma once

#include <mutex>

#include "job/bootstrap/job_state.hpp"

namespace sennit::recovery {

class EpochEndpoints {
 public:
  explicit EpochEndpoints(bootstrap::JobState& job) : job_(job) {}

  /// Ends all earlier epochs here for `reason`, and opens the endpoints of this one. Any thread may call it. If it
  /// throws `Error`, the earlier epochs have ended all the same, and it may be called again. Returns whether it has
  /// ended any.
  bool prepare(std::uint32_t epoch, Status reason);
  /// Whether `prepare` has nothing left to do for this epoch.
  bool is_prepared(std::uint32_t epoch);
  /// Makes this epoch's endpoints the job's, with no peers yet. If the epoch is over already, the job keeps its present
  /// endpoints, whose errors then tell the application so.
  void enter(std::uint32_t epoch);

 private:
  bootstrap::JobState& job_;
  std::mutex mutex_;  ///< Guards the job's two endpoint handles and all the members below.
  /// The latest epoch for which the application's endpoint, and the control endpoint, were opened.
  std::uint32_t endpoint_epoch_ = 0, control_epoch_ = 0;
  std::optional<AddressVector> peers_;  ///< The address vector of `endpoint_`.
  /// The application's endpoint for the next epoch, between `prepare` and `enter`. It has taken over the sockets of the
  /// job's.
  std::optional<Endpoint> endpoint_;
  /// The control endpoint for the next epoch, between `prepare` and `enter`. It has taken over the sockets of the
  /// job's.
  std::unique_ptr<bootstrap::Mailbox> control_;
};

}  // namespace sennit::recovery
