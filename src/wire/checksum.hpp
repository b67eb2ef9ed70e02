#pragma once

#include <isa-l/crc.h>

#include <cstdint>

#include "sennit/buffers.hpp"

namespace sennit::wire {

/// CRC-32C, as iSCSI and SCTP define it, of bytes that may come in several pieces.
class Checksum {
 public:
  Checksum& add(ConstBytes bytes) {
    auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
    state_ = crc32_iscsi(data, static_cast<int>(bytes.size()), state_);
    return *this;
  }
  std::uint32_t value() const { return ~state_; }

 private:
  std::uint32_t state_ = ~0U;
};

}  // namespace sennit::wire
