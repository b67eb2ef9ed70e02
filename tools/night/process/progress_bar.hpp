#pragma once

#include <fmt/core.h>
#include <unistd.h>

#include <cstdint>

namespace sennit::night {

/// Drawn on standard error if that is a terminal, and wiped at the end.
class ProgressBar {
 public:
  ProgressBar(bool wanted, std::uint32_t steps) : shown_(wanted && isatty(STDERR_FILENO)), steps_(steps) {}
  ~ProgressBar() {
    if (shown_) std::fputs("\r\033[K", stderr);
  }

  void update(std::uint64_t steps_done) {
    const int filled = static_cast<int>(steps_done * kWidth / steps_);
    if (!shown_ || filled == filled_) return;
    filled_ = filled;
    fmt::print(stderr, "\r[{:#<{}}{:<{}}] step {} of {}", "", filled, "", kWidth - filled, steps_done, steps_);
  }

 private:
  static constexpr int kWidth = 50;

  bool shown_;
  std::uint32_t steps_;
  int filled_ = -1;
};

}  // namespace sennit::night
