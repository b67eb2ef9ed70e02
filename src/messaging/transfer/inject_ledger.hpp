#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "sennit/status.hpp"

namespace sennit::messaging {

/// The state of the ledger when a flush began, which decides what that flush waits for and reports.
struct FlushMark {
  std::uint64_t epoch = 0;
  std::uint64_t reported = 0;  ///< How many failed injects had been reported by earlier flushes.
};

/// Counts injected operations for `flush`. Each mark ends an epoch, so that a flush does not wait for what another
/// thread injects after it.
class InjectLedger {
 public:
  /// Counts a new inject as pending. Returns its epoch, to be passed to `ended`.
  std::uint32_t began() {
    ++current_.pending;
    return static_cast<std::uint32_t>(current_.number);
  }
  void ended(std::uint32_t epoch, Status status);

  FlushMark mark();
  bool flushed(const FlushMark& mark) const {
    return (earlier_.empty() ? current_ : earlier_.front()).number >= mark.epoch;
  }
  /// Returns the error of an inject that no flush had reported when the mark was taken, or ok. All count as reported
  /// afterwards.
  Status report(const FlushMark& mark) {
    reported_ = failures_;
    return failures_ != mark.reported ? first_failure_ : Status();
  }
  std::uint64_t unreported() const { return failures_ - reported_; }

 private:
  struct Epoch {
    std::uint64_t number = 0;
    std::uint64_t pending = 0;
  };

  Epoch current_;
  std::vector<Epoch> earlier_;  ///< The past epochs that still have injects pending, oldest first.
  /// The error of the first inject that failed since the last report, or else the error that was last reported.
  Status first_failure_;
  std::uint64_t failures_ = 0;
  std::uint64_t reported_ = 0;
};

}  // namespace sennit::messaging
