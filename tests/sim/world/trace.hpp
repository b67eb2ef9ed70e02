#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <cstdio>

#include "base/random.hpp"
#include "sim/world/scheduler.hpp"

namespace sennit::sim {

/// The story of one run: always as a hash, by which two runs are compared, and on request as text.
class Trace {
 public:
  Trace(const Scheduler& scheduler, std::FILE* text) : scheduler_(scheduler), start_(scheduler.now()), text_(text) {}

  /// Folds the time and some numbers into the hash.
  template <class... Numbers>
  void fold(Numbers... numbers) {
    hash_ += static_cast<std::uint64_t>(scheduler_.now().time_since_epoch().count());
    ((hash_ = mix(hash_ ^ static_cast<std::uint64_t>(numbers))), ...);
  }
  std::uint64_t hash() const { return hash_; }

  /// Whether it is worth preparing arguments for `say`.
  bool readable() const { return text_ != nullptr; }
  template <class... Arguments>
  void say(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (!readable()) return;
    fmt::print(text_, "{:13.9f} {}\n", seconds(scheduler_.now()),
               fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  /// Since the start of the run.
  double seconds(Time time) const { return to_seconds(time - start_); }

 private:
  const Scheduler& scheduler_;
  Time start_;
  std::FILE* text_;
  std::uint64_t hash_ = 0;
};

}  // namespace sennit::sim
