#pragma once

#include <cstdint>
#include <memory>

#include "sennit/datagram_provider.hpp"

namespace sennit {

/// Wraps any provider so that each outgoing packet is dropped with this chance. At 0, returns it as it is.
std::unique_ptr<DatagramProvider> with_injected_loss(std::unique_ptr<DatagramProvider> provider, double percent,
                                                     std::uint64_t seed);

}  // namespace sennit
