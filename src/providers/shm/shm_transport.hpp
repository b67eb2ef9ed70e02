// The transport between processes of one machine. docs/internals/shm.md explains how it works.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "base/secret.hpp"
#include "providers/shm/door.hpp"
#include "providers/shm/listener.hpp"
#include "sennit/settings.hpp"
#include "sennit/statistics.hpp"
#include "transport/transport.hpp"

namespace sennit::shm {

/// Who listens at an address, on this machine and in this network namespace.
enum class Presence : std::uint8_t {
  /// Nobody listens there. A session ends at once with `no_route`, or `peer_exited` if we have met the peer before.
  absent,
  ours,  ///< An endpoint listens there that holds our key, and whose user we can tell.
  /// Somebody else listens there, perhaps a squatter. A session ends with `peer_refused`, so any other route is better.
  foreign,
};

class LocalTransport : public Transport {
 public:
  /// Finds out who listens at the peer's address at this moment. It makes a few system calls, which never block even if
  /// the peer is paused.
  virtual Presence locate(PeerIndex peer) = 0;
  /// If the peer is watched in an open session, polls that from now on without waiting for its flag, and returns true.
  virtual bool expect(PeerIndex peer) = 0;
  /// The latest time at which the peer is known to have answered, or to have been waiting for a core. Unlike its
  /// silence, this does not count from the start of a watch.
  virtual Time last_proof_of(PeerIndex peer) const = 0;
  /// Makes the transport's peers see silence, and not a close, when it is destroyed next.
  virtual void leave_epoch() = 0;
  /// Makes them see a crash, and not a close, unless `leave_epoch` was called.
  virtual void leave_as_if_crashed() = 0;
};

/// Makes the shared-memory transport for one epoch, to which `key` belongs. The listener, the client, the table and the
/// statistics must outlive it. Throws `Error`.
std::unique_ptr<LocalTransport> make_transport(const Listener& listener, TransportClient& client, PeerTable& peers,
                                               Statistics& statistics, const Settings& settings, const Secret& key,
                                               std::uint32_t epoch = 0, std::uint64_t endpoint_incarnation = 0,
                                               const Door& door = {});

/// Why shared memory cannot work on this machine, or nothing if it can.
std::optional<std::string> obstacle();

}  // namespace sennit::shm
