#pragma once

#include <memory>

#include "reliable/options.hpp"
#include "sennit/datagram_provider.hpp"
#include "sennit/statistics.hpp"
#include "transport/transport.hpp"

namespace sennit::reliable {

/// The one reliability layer: a `Transport` over any `DatagramProvider`. What it refers to must outlive it.
std::unique_ptr<Transport> make_transport(DatagramProvider& provider, TransportClient& client, PeerTable& peers,
                                          Statistics& statistics, const Options& options);

}  // namespace sennit::reliable
