#pragma once

#include <cstddef>

namespace sennit {

inline constexpr std::size_t kCacheLine = 64;

}  // namespace sennit
