// A datagram provider written against the public headers alone, over Unix datagram sockets.
// docs/internals/writing-a-provider.md walks through it.
#pragma once

#include <memory>

#include "sennit/datagram_provider.hpp"

namespace example {

/// For `Fabric::add_provider`. It reaches the processes of one machine that use it too.
std::unique_ptr<sennit::DatagramProvider> make_unix_provider(const sennit::Settings& settings);

}  // namespace example
