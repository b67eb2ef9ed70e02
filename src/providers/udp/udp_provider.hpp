#pragma once

#include <memory>

#include "sennit/datagram_provider.hpp"

namespace sennit::udp {

/// The `udp` provider: one kernel socket, bound to `Settings::interface` and `Settings::port`. A `ProviderFactory`.
std::unique_ptr<DatagramProvider> make_provider(const Settings& settings);

}  // namespace sennit::udp
