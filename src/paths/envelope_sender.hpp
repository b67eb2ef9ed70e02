#pragma once

#include "paths/client.hpp"
#include "paths/peer_paths.hpp"
#include "wire/envelope.hpp"

namespace sennit::paths {

/// Puts this endpoint's own packets, and the steps of path validation, in sealed envelopes.
class EnvelopeSender {
 public:
  using Step = wire::Envelope::Step;

  EnvelopeSender(Client& client, const wire::EnvelopeKey& key, PeerPaths& peers)
      : client_(client), key_(key), peers_(peers) {}

  /// Seals an envelope for packets to the peer. The departure is valid until the next call.
  Departure wrap(const Address& peer, const Path& path, Time now, Step step = Step::none, wire::Timestamp echo = 0);
  /// Sends a step of path validation that carries no packet.
  void send_step(const Address& peer, const Path& path, Time now, Step step, wire::Timestamp echo = 0) {
    static constexpr std::array<std::byte, wire::Envelope::kMostBodyBytes> kPadding{};
    client_.send(wrap(peer, path, now, step, echo), wire::Envelope::is_padded(step) ? kPadding : ConstBytes{});
  }
  /// When an envelope was last sealed.
  Time wrapped_at() const { return wrapped_at_; }

 private:
  Client& client_;
  const wire::EnvelopeKey& key_;
  PeerPaths& peers_;
  wire::Envelope::Sealed sealed_{};  ///< The envelope of the latest departure, which points into it.
  Time wrapped_at_{};
};

}  // namespace sennit::paths
