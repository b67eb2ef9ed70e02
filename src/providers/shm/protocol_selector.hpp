// Whether a reader should fetch large payloads from the sender's memory, or have them copied through the outbox.
//
// Neither always wins. Fetching does when the same unchanged bytes come again, since they are still in the reader's
// cache; copying does for fresh bytes, since two cores then share the work. Only the clock can tell which it is, so the
// reader times the way in use, and now and then tries the other. See journal/shm-large-payloads.md.
#pragma once

#include <cstdint>

#include "sennit/time.hpp"

namespace sennit::shm {

class ProtocolSelector {
 public:
  static constexpr std::int64_t kTrialBytes = 4 << 20;
  static constexpr std::int64_t kStintBytes = 192 << 20;

  bool single_copy() const { return single_copy_; }

  /// So many bytes have come, in one way or the other, and kept the reader for so long.
  void observe(bool by_single_copy, std::size_t bytes, Duration took) {
    if (by_single_copy != single_copy_) return;
    left_ -= static_cast<std::int64_t>(bytes);
    if (left_ >= kTrialBytes / 2) return;  // The caches are still warming up.
    Sample& sample = by_single_copy ? single_copy_sample_ : two_copy_sample_;
    sample.bytes += static_cast<double>(bytes);
    sample.nanoseconds += static_cast<double>(took.count());
    if (left_ <= 0) switch_protocol();
  }

 private:
  /// Copying costs the sender time too, so it must save the reader a good deal.
  static constexpr double kCopyHandicap = 1.2;

  struct Sample {
    double bytes = 0, nanoseconds = 0;
  };

  void switch_protocol() {
    const bool single_copy_wins = single_copy_sample_.nanoseconds * two_copy_sample_.bytes <=
                                  two_copy_sample_.nanoseconds * single_copy_sample_.bytes * kCopyHandicap;
    single_copy_ = !single_copy_;
    left_ = single_copy_ == single_copy_wins ? kStintBytes : kTrialBytes;
    (single_copy_ ? single_copy_sample_ : two_copy_sample_) = {};
  }

  bool single_copy_ = true;
  std::int64_t left_ = 2 * kTrialBytes;
  Sample single_copy_sample_, two_copy_sample_;
};

}  // namespace sennit::shm
