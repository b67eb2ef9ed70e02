// The handshake that turns a unix-socket connection into a session. It is a mutual challenge and response under the
// job's key, and its invariant is that neither side passes memory until the other has signed its fresh nonce.
//
//   client                                                                  server
//   hello (nonce)                                                       ->
//                                                                       <-  challenge (nonce), or refusal
//   offer + its doorbell page, its bounce pool, the session's memory  ->
//                                                                       <-  acceptance + its flags, its bounce pool
//
// Every message is signed over the server's address and the message before it. It also names its sender's user, which
// the receiver checks against the kernel's word (SO_PEERCRED). Otherwise another user could relay the messages and keep
// the memory. Whoever hears from an incarnation that has been replaced answers with a dismissal, at any step.
#pragma once

#include <unistd.h>

#include <cstdint>

#include "base/wire_version.hpp"
#include "providers/shm/door.hpp"
#include "providers/shm/doorbell.hpp"
#include "providers/shm/layout.hpp"
#include "providers/shm/local_socket.hpp"
#include "providers/shm/peer_memory.hpp"
#include "providers/shm/segment.hpp"
#include "sennit/status.hpp"
#include "sennit/time.hpp"

namespace sennit::shm {

/// What an endpoint shows of itself.
struct Identity {
  Address address;
  Incarnation incarnation;             ///< The transport's own, which is new in each epoch.
  std::uint64_t endpoint_incarnation;  ///< As in `Endpoint::incarnation`.
  Secret key;
  std::uint32_t epoch;  ///< The job's epoch, to which `key` belongs.
  bool may_attach;
  const FileDescriptor& flags_file;
  const FileDescriptor& bounce_pool_file;
  uid_t listening_user = geteuid();  ///< See `Listener::user`.
  Door door{};
  /// Where those who read our memory find `incarnation`.
  IncarnationPage page{incarnation};
};

/// What a handshake yields. If it is dropped unused, the peer finds the session reset.
struct HandshakeResult {
  HandshakeResult() = default;
  HandshakeResult(HandshakeResult&&) = default;
  HandshakeResult& operator=(HandshakeResult&&) = default;
  ~HandshakeResult();

  /// Makes the memory for a session of an endpoint with itself, which reads the very ring that it writes. Throws
  /// `Error`.
  static HandshakeResult to_self(const Identity& self);

  /// Ends the session that the peer may have opened already, unless it has been ended.
  void end(Ending ending) const;

  Side& our_side() const { return session_memory.as<SessionMemory>()->sides[ours]; }
  Side& their_side() const { return session_memory.as<SessionMemory>()->sides[theirs]; }
  Spill& our_spill() const { return session_memory.as<SessionMemory>()->spills[ours]; }
  const Spill& their_spill() const { return session_memory.as<SessionMemory>()->spills[theirs]; }

  Address address;
  Incarnation incarnation{};
  std::uint64_t endpoint_incarnation = 0;
  pid_t process = 0;  ///< The peer's id, or 0 if it is in another namespace.
  DoorbellToken doorbell_token{};
  /// The mappings of the session's own memory, of the peer's doorbell page, and of the peer's bounce pool.
  Segment session_memory, flags, bounce_pool;
  std::optional<PeerMemory> peer_memory;
  std::size_t ours = 0, theirs = 0;
};

/// A peer that owes us an answer.
struct Awaited {
  pid_t process;  ///< As in `HandshakeResult`.
  Time since;
};

class Handshake {
 public:
  enum class Step : std::uint8_t {
    waiting,
    held_up,    ///< The kernel lets no more descriptors travel just now. Call `advance` again later.
    offered,    ///< A client has proved that it holds the key: `accept`, or close the connection.
    accepted,   ///< Our offer was accepted.
    refused,    ///< The other side holds another key.
    dismissed,  ///< The other side knows that our incarnation has been replaced.
    other_version,
    broken,
  };

  /// Begins the server's side of the handshake, on a connection that has been accepted.
  Handshake(const Identity& self, UntrustedSocket socket);
  /// Begins the client's side of the handshake, on a connection to the address `server`.
  Handshake(const Identity& self, UntrustedSocket socket, const Address& server);

  /// Reads and answers the next handshake message, if it has come. Throws `Error` if memory cannot be made or mapped.
  Step advance();
  /// Accepts the client's offer. Returns `accepted`; `held_up`; or `broken` if the client has closed the connection,
  /// and so will never use the session.
  Step accept();
  /// Shuts the connection for reading, so that the other side can no longer accept. One more `advance` then shows
  /// whether it had.
  void stop_listening();

  /// Whether the other side has shown a valid signature yet.
  bool authenticated() const { return expected_ != Kind::hello; }
  bool held_up() const { return held_up_; }
  bool awaits_acceptance() const { return expected_ == Kind::acceptance; }
  const FileDescriptor& socket() const { return socket_; }
  HandshakeResult& result() { return result_; }

 private:
  enum class Kind : std::uint16_t { hello, challenge, offer, acceptance, refusal, dismissal };

  static constexpr std::uint16_t kVersion = kWireVersion << 8 | kLayoutVersion;

  /// One message of the handshake. Its size and its first two fields are the same in every version.
  struct Message {
    std::uint16_t version = kVersion;
    Kind kind{};
    Address from;
    std::uint16_t epoch = 0;  ///< The low 16 bits of the sender's epoch.
    uid_t user = 0;
    std::uint32_t age = 0;  ///< The bits of an `EndpointAge`.
    Incarnation incarnation{};
    std::uint64_t incarnation_address =
        /// Where the sender keeps its incarnation in its own memory, for cross-memory attach. It is sent only to a peer
        /// that has proved itself.
        0;
    std::uint64_t endpoint_incarnation = 0;
    std::array<std::byte, 16> nonce{};
    std::uint64_t seat = 0;
    Digest signature{};
  };

  Digest signature_of(const Message& message) const;
  bool sender_matches(const Message& message) const;
  Step send_message(Kind kind, std::initializer_list<int> files = {});
  Step dismiss();
  Step offer();
  Step answer(const Message& message, const std::vector<FileDescriptor>& files);
  void map_peer(const std::vector<FileDescriptor>& files);

  const Identity& self_;
  UntrustedSocket socket_;
  Address server_;
  Kind expected_;
  uid_t user_;  ///< Who the kernel tells the other side that we are.
  Digest last_signature_{};
  std::optional<Time> sent_at_;
  bool held_up_ = false;
  /// The client's descriptor of the session's memory, kept until it has been sent with the offer.
  FileDescriptor session_file_;
  HandshakeResult result_;
};

}  // namespace sennit::shm
