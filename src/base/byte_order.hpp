// Everything on the wire is little-endian, as every supported machine is.
#pragma once

#include <bit>
#include <cstring>
#include <type_traits>

namespace sennit {

static_assert(std::endian::native == std::endian::little);

/// Reads a plain value from memory that need not be aligned.
template <class T>
  requires std::is_trivially_copyable_v<T>
T load(const void* from) {
  T value;
  std::memcpy(static_cast<void*>(&value), from, sizeof value);
  return value;
}

template <class T>
  requires std::is_trivially_copyable_v<T>
void store(void* to, const T& value) {
  std::memcpy(to, &value, sizeof value);
}

}  // namespace sennit
