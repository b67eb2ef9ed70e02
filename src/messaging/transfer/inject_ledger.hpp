#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "sennit/status.hpp"

namespace sennit::messaging {

/// How things stood when a flush began.
struct FlushMark {
  std::uint64_t epoch = 0;
  std::uint64_t reported = 0;  ///< Failures.
};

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

  FlushMark mark();
  bool flushed(const FlushMark& mark) const {
    return (earlier_.empty() ? current_ : earlier_.front()).number >= mark.epoch;
  }
  /// A failure that no flush had reported when the mark was taken, or ok.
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
  std::vector<Epoch> earlier_;  ///< Those with something pending, oldest first.
  Status first_failure_;        ///< Of those that are unreported, or that were reported last.
  std::uint64_t failures_ = 0;
  std::uint64_t reported_ = 0;
};

}  // namespace sennit::messaging
