// Whether a reader should fetch large payloads from the sender's memory, or have them copied through the outbox.
//
// Neither always wins. Fetching does when the same unchanged bytes come again, since they are still in the reader's
// cache; copying does for fresh bytes, since two cores then share the work. Only the clock can tell which it is, so the
// reader times the way in use, and now and then tries the other. See journal/shm-large-payloads.md.
#pragma once

#include <cstdint>

#include "sennit/time.hpp"

namespace sennit::shm {

class FetchGauge {
 public:
  static constexpr std::int64_t kTrialBytes = 4 << 20;
  static constexpr std::int64_t kStintBytes = 192 << 20;

  bool fetching() const { return fetching_; }

  /// So many bytes have come, in one way or the other, and kept the reader for so long.
  void observe(bool fetched, std::size_t bytes, Duration took) {
    if (fetched != fetching_) return;
    left_ -= static_cast<std::int64_t>(bytes);
    if (left_ >= kTrialBytes / 2) return;  // The caches are still warming up.
    Sample& sample = fetched ? fetch_ : copy_;
    sample.bytes += static_cast<double>(bytes);
    sample.nanoseconds += static_cast<double>(took.count());
    if (left_ <= 0) change_ways();
  }

 private:
  /// Copying costs the sender time too, so it must save the reader a good deal.
  static constexpr double kCopyHandicap = 1.2;

  struct Sample {
    double bytes = 0, nanoseconds = 0;
  };

  void change_ways() {
    const bool fetch_wins = fetch_.nanoseconds * copy_.bytes <= copy_.nanoseconds * fetch_.bytes * kCopyHandicap;
    fetching_ = !fetching_;
    left_ = fetching_ == fetch_wins ? kStintBytes : kTrialBytes;
    (fetching_ ? fetch_ : copy_) = {};
  }

  bool fetching_ = true;
  std::int64_t left_ = 2 * kTrialBytes;
  Sample fetch_, copy_;
};

}  // namespace sennit::shm
