#pragma once

#include <cstdint>

#include "sennit/buffers.hpp"

namespace sennit::wire {

/// CRC-32C, as iSCSI and SCTP define it, of bytes that may come in several pieces.
class Checksum {
 public:
  Checksum& add(ConstBytes bytes);
  /// Copies the bytes to `to`, and adds the copy to the checksum.
  Checksum& add_copy(ConstBytes bytes, std::byte* to);
  Checksum& add_place(ConstBytes bytes, std::byte* to);
  std::uint32_t value() const { return ~state_; }

 private:
  std::uint32_t state_ = ~0U;
};

}  // namespace sennit::wire
