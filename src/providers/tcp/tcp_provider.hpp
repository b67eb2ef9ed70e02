// The `tcp` provider carries packets in TCP connections, for networks that block UDP.
//
// It is a datagram provider like any other, and promises nothing more. A connection is made for the first packet to a
// peer, and may be closed at any time: when room is needed, or when it stalls. What it held is then lost, and the
// reliability layer repeats it. So sessions, deadlines and the five promises do not depend on connections.
//
// A connection begins with a preface, in which the caller signs both ends' addresses and its own listening port with
// the job's key. Only then does it carry packets for that port. One without a valid signature is known by the address
// that it came from, as a stranger's datagram would be. It gets nothing but rejections, since somebody else may be
// listening at that address.
#pragma once

#include <memory>

#include "sennit/datagram_provider.hpp"

namespace sennit::tcp {

/// Whether `Settings::providers` names this provider.
bool is_selected(const Settings& settings);

/// Listens at `Settings::interface` and `Settings::port`. A `ProviderFactory`.
std::unique_ptr<DatagramProvider> make_provider(const Settings& settings);
/// The socket that carries such a provider's packets to this peer, until the provider's next call, or -1.
int socket_to(DatagramProvider& provider, const Address& peer);

}  // namespace sennit::tcp
