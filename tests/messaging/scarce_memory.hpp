// Makes `operator new` fail now and then, and counts what it hands out.
#pragma once

#include <cstdint>
#include <utility>

#include "base/random.hpp"

namespace sennit::messaging::test {

/// While one exists, that share of the allocations within `with_scarce_memory` fails.
class ScarceMemory {
 public:
  ScarceMemory(double failing, std::uint64_t seed) : failing_(failing), random_(seed) { current_ = this; }
  ~ScarceMemory() { current_ = nullptr; }

  class Scope {
   public:
    explicit Scope(bool scarce) : before_(std::exchange(scarce_, scarce)) {}
    ~Scope() { scarce_ = before_; }

   private:
    bool before_;
  };

  /// For `operator new`.
  static bool refuses(std::size_t size) {
    if (!scarce_) return false;
    requested_bytes += size;
    return current_ && current_->random_.chance(current_->failing_);
  }

  /// All that was ever asked for within `with_scarce_memory`.
  static inline std::uint64_t requested_bytes = 0;

 private:
  static inline ScarceMemory* current_ = nullptr;
  static inline bool scarce_ = false;

  double failing_;
  Random random_;
};

template <class Work>
auto with_scarce_memory(Work work) {
  const ScarceMemory::Scope scope(true);
  return work();
}

}  // namespace sennit::messaging::test
