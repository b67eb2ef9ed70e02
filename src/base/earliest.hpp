#pragma once

#include <algorithm>

#include "sennit/time.hpp"

namespace sennit {

/// The earliest of the times. `std::min` of a list would compile to a loop over memory, and every poll needs this.
template <class... Times>
constexpr Time earliest(Time first, Times... others) {
  ((first = std::min(first, others)), ...);
  return first;
}

}  // namespace sennit
