#pragma once

#include <atomic>
#include <functional>
#include <vector>

#include "fabric/progress/progress.hpp"
#include "observe/domain_totals.hpp"
#include "observe/stat_channel.hpp"
#include "sennit/inspection.hpp"

namespace sennit::fabric {

class Stack;

/// Takes a snapshot of an endpoint's state. It needs the domain's lock, and time in proportion to the peers and queues.
Inspection inspect(Stack& stack);

/// Answers `sennit stat` for a domain's running endpoints, on its progress thread.
class Inspector {
 public:
  // These need the domain's lock.
  void add(Stack& stack) { stacks_.push_back(&stack); }
  void remove(Stack& stack);
  void count_recovery() { ++closed_.recoveries; }
  const std::vector<Stack*>& stacks() const { return stacks_; }

  /// What `sennit top` must know of a surviving job. The application's endpoint lists only its own team, and nobody
  /// between two epochs.
  struct WiderJob {
    std::uint16_t wide_port = 0;
    /// Visits the application's endpoint of each rank.
    std::function<void(const std::function<void(const Address&)>&)> for_each_rank;
    std::atomic<int> waiters = 0;  ///< How many threads wait for the monitors to agree, and so not in this domain.
  };
  WiderJob& wider_job() { return wider_job_; }

  Progress::SideTask side_task();

 private:
  static inline std::atomic<std::uint64_t> next_domain_ = 0;

  std::vector<Stack*> stacks_;
  WiderJob wider_job_;
  observe::DomainTotals closed_{.domain = next_domain_++};  ///< The totals without the running endpoints.
  observe::StatChannel channel_;
};

}  // namespace sennit::fabric
