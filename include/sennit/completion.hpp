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
  collective,    ///< Only in the request of a `Group`.
};

/// The end of one operation. From here on the library never touches that operation's buffers.
struct SENNIT_API Completion {
  void* context = nullptr;
  Tag tag = 0;
  std::uint64_t data = 0;        ///< Immediate data, if `has_data`.
  std::size_t size = 0;          ///< Bytes moved.
  std::size_t message_size = 0;  ///< Receives, peeks and failed sends: the size of the whole message.
  std::byte* buffer = nullptr;   ///< Receives: where the message starts.
  Claim claim{};                 ///< Claiming peeks: the message. Receives: its place, for `Endpoint::put_back`.
  std::uint32_t label = 0;
  Peer peer = kAnyPeer;
  Address address;  ///< The peer's address. Set only if the operation failed or `peer` is `kUnlistedPeer`.
  Status status;
  Operation operation = Operation::send;
  bool untagged = false;
  bool has_data = false;
  bool buffer_released = false;  ///< Multi-receives: this is the buffer's last completion.
  /// A send that was buffered: success says nothing of delivery, and a failure may follow the success.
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
    failed,     ///< Its session, or the attempt at one, ended for `reason`. New operations try a new session.
    restarted,  ///< A new incarnation answered at its address.
    closed,     ///< It closed its endpoint in good order.
    rerouted,   ///< It is now reached by `path`, and nothing has failed. Only if `Settings::path_events` is on.
  };

  Kind kind = Kind::failed;
  Errc reason = Errc::ok;
  Peer peer = kUnlistedPeer;
  Address address;
  std::uint64_t lost_injects = 0;  ///< Injected operations to it that were not known to be delivered.
  PeerPath path{};

  std::string describe() const;
};

}  // namespace sennit
