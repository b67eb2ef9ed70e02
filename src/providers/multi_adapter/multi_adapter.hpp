#pragma once

#include <memory>
#include <string>
#include <vector>

#include "sennit/datagram_provider.hpp"

namespace sennit {

/// Opens one provider for each of the interfaces, all on the same port if that can be had, and presents them as one
/// with several adapters. It chooses nothing: each burst names its adapter. With one interface it adds no layer.
std::unique_ptr<DatagramProvider> open_adapters(const ProviderFactory& open, Settings settings,
                                                const std::vector<std::string>& interfaces);

}  // namespace sennit
