#pragma once

#include <optional>

#include "paths/path.hpp"
#include "sennit/time.hpp"

namespace sennit::paths {

/// What the paths layer needs of the reliability layer above it.
class Client {
 public:
  /// Our nonce and the peer's, which together name a session.
  struct Nonces {
    std::uint64_t ours = 0, theirs = 0;
  };

  virtual ~Client() = default;

  /// Sends one packet, which is the envelope and then the body, or drops it if there is no room.
  virtual void send(const Departure& departure, ConstBytes body) = 0;
  /// Sends one burst of the peer's full packets, each of which is the envelope and padding. It has about so many bytes,
  /// but at least two packets and no more than a burst holds.
  virtual void send_burst(const Address& peer, const Departure& departure, std::size_t bytes) = 0;
  /// Soon sends the peer a probe or a hello, by whatever is then its path.
  virtual void probe(const Address& peer) = 0;
  /// How long the peer has been silent, as counted towards the deadline after which it is given up.
  virtual Duration time_against(const Address& peer, Time now) = 0;
  /// Whether this process is behind and still owes the peer a packet, so that its silence is no fault of the path.
  virtual bool keeps_waiting(const Address& peer, Time now) = 0;
  /// Whether the peer's machine says that it is behind, so that it has no time for trials.
  virtual bool spares(const Address& peer, Time now) = 0;
  /// Whether this machine's link counts as overloaded, so that answers are late although their senders run.
  virtual bool overloaded(Time now) const = 0;
  /// How long a packet to or from the peer would now wait in the network's queues, as far as arrivals show it.
  virtual Duration queueing_delay(const Address& peer, Time now) const = 0;
  /// By how much the latest round trips to all peers have exceeded the shortest. It stands still while none answers.
  virtual Duration excess_round_trip() const = 0;
  /// The nonces of the open session with the peer, or nothing if there is none.
  virtual std::optional<Nonces> session_with(const Address& peer) const = 0;
  /// Called when the peer has a new path that is known to work. What was sent on the old one may be lost.
  virtual void rerouted(const Address& peer, const Path& path, Time now) = 0;
};

}  // namespace sennit::paths
