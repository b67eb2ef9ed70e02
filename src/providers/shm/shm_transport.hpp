// The transport between processes of one machine. docs/shm.md explains how it works.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "base/secret.hpp"
#include "providers/shm/listener.hpp"
#include "sennit/settings.hpp"
#include "sennit/statistics.hpp"
#include "transport/transport.hpp"

namespace sennit::shm {

/// Who listens at an address, on this machine and in this network namespace.
enum class Presence : std::uint8_t {
  absent,   ///< Nobody. A session ends at once: `no_route`, or `peer_exited` if we have met the peer before.
  ours,     ///< An endpoint that holds our key, and whose user we can tell.
  foreign,  ///< Somebody else. A session ends with `peer_refused`; prefer any other route, as it may be a squatter.
};

class LocalTransport : public Transport {
 public:
  /// A few system calls that never block, even if the peer is paused. True of this moment only.
  virtual Presence locate(PeerIndex peer) = 0;
  /// Comes just before the transport is destroyed. To its peers it then falls silent, where it would have closed.
  virtual void leave_epoch() = 0;
};

/// `key` is that of `epoch`, which is as in `EndpointOptions`. The listener, the client, the table and the statistics
/// must outlive the transport. Throws `Error`.
std::unique_ptr<LocalTransport> make_transport(const Listener& listener, TransportClient& client, PeerTable& peers,
                                               Statistics& statistics, const Settings& settings, const Secret& key,
                                               std::uint32_t epoch = 0);

/// Why shared memory cannot work on this machine, or nothing if it can.
std::optional<std::string> obstacle();

}  // namespace sennit::shm
