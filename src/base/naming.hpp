// How texts for people name peers and operations.
#pragma once

#include <string>
#include <string_view>

#include "sennit/completion.hpp"

namespace sennit {

/// "peer 17 at 10.0.0.3:4000". An empty address is left out.
std::string name_of(Peer peer, const Address& address);
/// "send to".
std::string_view phrase_of(Operation operation);

}  // namespace sennit
