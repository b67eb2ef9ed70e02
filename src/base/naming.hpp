// How texts for people name peers and operations.
#pragma once

#include <string>
#include <string_view>

#include "sennit/completion.hpp"

namespace sennit {

/// Names a peer for people, as in "peer 17 at 10.0.0.3:4000". An empty address is left out.
std::string name_of(Peer peer, const Address& address);
/// The words for an operation that go before the name of its peer, such as "send to".
std::string_view phrase_of(Operation operation);

}  // namespace sennit
