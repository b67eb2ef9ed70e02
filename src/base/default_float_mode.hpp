#pragma once

#include <fenv.h>  // NOLINT(modernize-deprecated-headers): C++20 lacks `fegetmode`.

namespace sennit {

/// While it lives, this thread rounds to nearest, keeps subnormal numbers and traps nothing. Timing decides which
/// thread computes for a peer or a group, so the result must not depend on the mode that a program gave that thread.
class DefaultFloatMode {
 public:
  DefaultFloatMode() {
    fegetmode(&before_);
    fesetmode(FE_DFL_MODE);
  }
  DefaultFloatMode(const DefaultFloatMode&) = delete;
  ~DefaultFloatMode() { fesetmode(&before_); }

 private:
  femode_t before_{};
};

}  // namespace sennit
