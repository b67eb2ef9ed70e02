// Buffers have room for the hugest payload, and memory only while they hold one.
#pragma once

#include "sennit/buffers.hpp"

namespace sennit::chaos {

/// Whether every byte has this value.
bool is_filled(ConstBytes buffer, std::byte value);

// These two take the start of a buffer in a record. Beyond `kLargePayload` they touch no page that does not exist.
bool is_blank(ConstBytes buffer);
void clear(Bytes buffer);

}  // namespace sennit::chaos
