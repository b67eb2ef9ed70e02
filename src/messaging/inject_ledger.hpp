#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "sennit/status.hpp"

namespace sennit::messaging {

/// Counts injected operations for `flush`. Each mark ends an epoch, so that a flush does not wait for what another
/// thread injects after it.
class InjectLedger {
 public:
  /// Returns what `ended` needs.
  std::uint32_t began() {
    ++current_.pending;
    return static_cast<std::uint32_t>(current_.number);
  }
  void ended(std::uint32_t epoch, Status status);

  std::uint64_t mark();
  bool flushed(std::uint64_t mark) const { return (earlier_.empty() ? current_ : earlier_.front()).number >= mark; }

  /// Since the last `take_failure`.
  std::uint64_t failures() const { return failures_; }
  Status take_failure() {
    failures_ = 0;
    return std::exchange(first_failure_, {});
  }

 private:
  struct Epoch {
    std::uint64_t number = 0;
    std::uint64_t pending = 0;
  };

  Epoch current_;
  std::vector<Epoch> earlier_;  ///< Those with something pending, oldest first.
  Status first_failure_;
  std::uint64_t failures_ = 0;
};

}  // namespace sennit::messaging
