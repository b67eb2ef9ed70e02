#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "sennit/address.hpp"
#include "sennit/export.hpp"
#include "sennit/operation.hpp"
#include "sennit/peer_path.hpp"
#include "sennit/status.hpp"

namespace sennit {

enum class Operation : std::uint8_t {
  send,
  receive,
  peek,
  discard,
  read,
  write,
  atomic,
  remote_write,  ///< A peer's write with immediate data has landed here. Nothing was posted for it.
  collective,    ///< A collective. This appears only in the request of a `Group`.
  watch,
};

/// The end of one operation. From here on the library never touches that operation's buffers.
struct SENNIT_API Completion {
  void* context = nullptr;
  Tag tag = 0;
  std::uint64_t data = 0;  ///< The immediate data that the peer sent with its message or write, if `has_data`.
  std::size_t size = 0;    ///< How many bytes were sent, received, read or written.
  /// For a receive, a peek or a failed send: the size of the whole message, even if less of it was moved.
  std::size_t message_size = 0;
  std::byte* buffer = nullptr;  ///< For a receive: where in its buffer the message starts.
  /// For a claiming peek that succeeded, the message that it reserved. Else what `Endpoint::put_back` knows it by.
  Claim claim{};
  std::uint32_t label = 0;
  Peer peer = kAnyPeer;
  /// The peer's address. Set only if the operation failed, if `peer` is `kUnlistedPeer`, or if a peer was removed or
  /// replaced while this message waited.
  Address address;
  Status status;
  Operation operation = Operation::send;
  bool untagged = false;
  bool has_data = false;
  bool buffer_released = false;  ///< For a multi-receive: whether this is its buffer's last completion.
  /// Whether this is of a send that was buffered, whose success says nothing of delivery and may be followed by a
  /// failure.
  bool buffered = false;

  /// One line for people: the operation, the peer, why it failed and whether it may have happened.
  std::string describe() const;
  /// The peer, or for `Errc::revoked` the rank, whose failure this operation ended with.
  std::optional<int> failed_rank() const;
  /// Throws `Error` with `describe()` unless the operation succeeded.
  const Completion& check() const;
};

/// A peer has failed, restarted or closed its endpoint.
struct SENNIT_API PeerEvent {
  enum class Kind : std::uint8_t {
    failed,     ///< The peer's session, or the attempt at one, ended for `reason`. New operations try a new session.
    restarted,  ///< A new incarnation answered at the peer's address.
    closed,     ///< The peer closed its endpoint in good order.
    rerouted,   ///< The peer is now reached by `path`, and nothing has failed. Only if `Settings::path_events` is on.
    closing,    ///< The peer has begun to close, and has refused a send. What it has sent can still be received.
  };

  Kind kind = Kind::failed;
  Errc reason = Errc::ok;
  Peer peer = kUnlistedPeer;
  Address address;
  std::uint64_t lost_injects = 0;  ///< How many injected operations to the peer were not known to be delivered.
  PeerPath path{};

  std::string describe() const;
};

}  // namespace sennit
