#pragma once

#include <algorithm>

#include "sennit/time.hpp"

namespace sennit {

/// As `std::min` of a list, which g++ compiles to a loop over memory. Every poll asks for the next deadline.
template <class... Times>
constexpr Time earliest(Time first, Times... others) {
  ((first = std::min(first, others)), ...);
  return first;
}

}  // namespace sennit
