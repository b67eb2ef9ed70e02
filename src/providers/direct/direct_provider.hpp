#pragma once

#include <memory>

#include "sennit/datagram_provider.hpp"

namespace sennit::direct {

/// The `direct` provider: the driver of one emulated adapter, with rings of `Settings::direct_ring`. It binds as `udp`
/// does and speaks the same packets. A `ProviderFactory`.
std::unique_ptr<DatagramProvider> make_provider(const Settings& settings);

}  // namespace sennit::direct
