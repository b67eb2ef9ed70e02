// The interface between messaging and the transports. A transport gives each peer a session, and in it an ordered
// stream of records in each direction: every record arrives intact, once and in order, or else the session ends. A
// record is a short header, which only the client understands, and a payload of up to 16 MiB.
//
// The transport pulls. It has no send queue: it asks its client for the next record when it can send one at once,
// and says how much payload fits. So priorities, packing and backpressure are decided once, above every transport, at
// the last moment; and nothing waits in a stream behind data that cannot move.
//
// There is one short path. When the client has nothing queued for a peer, it may push a whole message instead, and a
// transport that could send it at once does so. Any transport may always refuse. If the peer's client can place a
// pushed message as it arrives, the transports confirm that between them, and no record answers it.
//
// The transport calls its client only from `receive` and `transmit`. The client may leave `TransportNotes`
// at any time, also from within those calls.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/duration_counts.hpp"
#include "sennit/buffers.hpp"
#include "sennit/inspection.hpp"
#include "sennit/peer_path.hpp"
#include "sennit/status.hpp"
#include "sennit/time.hpp"
#include "transport/peer_table.hpp"

namespace sennit {

inline constexpr std::size_t kMaxRecordHeader = 80;
inline constexpr std::size_t kMaxRecordPayload = (1 << 24) - 1;

struct OutRecord {
  /// Set by the transport: room for `kMaxRecordHeader` bytes, not aligned, for the client to write the header into.
  std::byte* header = nullptr;
  /// Set by a transport whose receiver can copy a payload straight from the sender: the most bytes that it takes that
  /// way. A payload that is not `changing`, and that will land in `scratch`, may be this long even if `payload_room` is
  /// less.
  std::size_t single_copy_room = 0;
  /// Set by a transport whose threads share the work for a record: how many times longer than usual it may be.
  std::size_t stretch = 1;
  std::size_t header_size = 0;  ///< The bytes of header that the client has written: at least 1.
  ConstBytes payload;
  /// The client's handle for the payload, which stays valid until the transport passes this to `released`. It may be 0
  /// only if there is no payload.
  std::uint64_t loan = 0;
  /// Whether the payload lies in a region that may be written meanwhile. The transport must then copy it before
  /// it offers room for another payload or returns, and never read it again.
  bool changing = false;
  /// Whether the peer's client will respond to this record at once, so that an ACK can be piggybacked on the response.
  bool draws_response = false;
};

/// A whole message on the short path. It keeps its place among the session's records.
struct PushedMessage {
  /// The bits that `flags` may have, whose meaning is the client's.
  static constexpr std::uint8_t kFlagBits = 0x7f;

  std::uint64_t tag = 0;
  std::uint64_t data = 0;
  std::uint32_t id = 0;  ///< The sender's name for it, which comes back in `TransportClient::delivered`.
  std::uint8_t flags = 0;
  ConstBytes payload;
};

/// What the sender of a pushed message tells its own transport besides.
struct PushTerms {
  bool awaited = true;  ///< Whether anybody waits to hear of the delivery.
  ConstBytes prelude;   ///< The header of a record without payload that is to arrive just before the message, or empty.
};

/// What a client has done with a pushed message.
enum class Reception : std::uint8_t {
  deferred,  ///< It is not known to be in its buffer. The clients settle the rest by records.
  placed,
  placed_last,  ///< It is in its buffer, and no more is expected of this peer for now.
};

/// What the client could send to one peer now, given room.
struct Backlog {
  /// Roughly the bytes of all headers and payloads. It is 0 exactly when there is nothing to send.
  std::uint64_t bytes = 0;
  /// Whether the backlog is only delivery ACKs, which may wait to be piggybacked on a prompt reply.
  bool only_delivery_acks = false;
  /// The bytes that the peer will send back as soon as it has the backlog, such as the size of a read. 0 if unknown.
  std::uint32_t reply_bytes = 0;
  /// Whether the backlog is only delivery ACKs of injects, for which nobody waits. They should go with the next record,
  /// or else within a millisecond or two. The client calls `request_send` again when this stops being true.
  bool deferrable = false;
};

/// Where the next bytes of a payload go. Good until control returns to the client.
struct Landing {
  std::byte* data = nullptr;  ///< The address to copy the bytes to, or null if they are to be discarded.
  /// The room at `data` in bytes: at least 1. It may be more or less than is left of the record.
  std::size_t size = 0;
  /// Whether bytes may be written here before they are verified, since nobody looks until `landed`. Never so for a
  /// region.
  bool scratch = false;
  /// Whether this is where the bytes stay. They may then be reported by `landed` before they are there, unless they end
  /// the landing or the record. They are there before any other call of the client's, and before `receive` returns.
  bool in_place = false;
};

/// What the application has pending, by which a transport can tell one place in a program from another.
struct CallerState {
  std::uint64_t posted_bytes = 0;  ///< The total payload of all sends and writes that have been posted.
  std::uint32_t posts = 0;         ///< How many sends, reads, writes and atomics have been posted. It wraps.
  /// How many posted sends, reads, writes and atomics are pending and will produce a completion.
  std::uint32_t awaited_sends = 0;
  std::uint32_t receives = 0;
};

/// What would become of more payload from a peer, so that a transport need not fetch bytes that would be dropped.
struct Intake {
  /// How many bytes would be kept even if no receive matched. It has no limit if a place is ready for the peer's next
  /// payload, or while no message has to wait for its receive.
  std::uint64_t room = UINT64_MAX;
  /// Whether the client has a record for the peer that tells it to leave the rest of a payload out.
  bool refused = false;
};

class TransportClient {
 public:
  virtual ~TransportClient() = default;

  /// The object to call about the records of a session that is open and not aborted. It is this client, or one above it
  /// that is quicker to call directly.
  virtual TransportClient& record_handler() { return *this; }

  virtual CallerState caller_state() const { return {}; }
  virtual Backlog backlog(PeerIndex peer) const = 0;
  /// Fills in the next record, with at most `payload_room` bytes of payload, or returns false. With no room, only
  /// urgent records that have no payload are given: delivery ACKs, pulls, requests. Called only in an open session.
  virtual bool next_record(PeerIndex peer, std::size_t payload_room, OutRecord& record) = 0;
  /// Called when the transport and its device are done with a payload: once for each loan, before or after the peer's
  /// answer to the record, and perhaps after `session_ended`. It says nothing about delivery.
  virtual void released(std::uint64_t loan) = 0;

  /// Called when a record's header has arrived. `first` is the start of its payload: all of it, some or none. The
  /// header may be malformed, but does not change during the call; `first` may, if the peer is hostile.
  virtual void record_arrived(PeerIndex peer, ConstBytes header, std::size_t payload_size, ConstBytes first) = 0;
  /// Called when a pushed message has arrived. Its payload may change during the call, if the peer is hostile.
  virtual Reception message_arrived(PeerIndex /*peer*/, const PushedMessage& /*message*/) {
    return Reception::deferred;
  }
  /// Called once for each pushed message that the peer's client has placed, in their order. For one that is awaited,
  /// that is before anything that the peer has sent since.
  virtual void delivered(PeerIndex /*peer*/, std::uint32_t /*id*/) {}
  /// Returns where the next bytes of the current record's payload go. The transport then reports them with `landed`.
  virtual Landing landing(PeerIndex peer) = 0;
  virtual void landed(PeerIndex peer, std::size_t size) = 0;
  /// The sender's exit has taken the rest of the current record's payload away. Any more of it is to be discarded.
  virtual void payload_lost(PeerIndex /*peer*/) {}
  virtual Intake intake(PeerIndex /*peer*/) const { return {}; }

  /// Whether any operation depends on this peer staying alive, or the client keeps anything on its behalf.
  virtual bool waiting_on(PeerIndex peer) const = 0;
  /// Whether there has been a session with the peer over any transport, so that if it is absent it has exited.
  virtual bool has_met(PeerIndex /*peer*/) const { return false; }
  /// Whether the peer may refuse a session over the network in favour of shared memory. Such a session must carry
  /// nothing before the peer has answered.
  virtual bool may_turn_local(PeerIndex /*peer*/) const { return false; }
  /// The peer has given up a session that had nothing of ours under way, and a new one with the same incarnation opens
  /// next. Returns true if the client has failed all that depended on the old session, and kept what it has yet to
  /// send for the new. Otherwise `session_ended` follows. `was_awaited` is false if the client began to wait for the
  /// peer only after it had fallen silent.
  virtual bool session_lapsed(PeerIndex /*peer*/, bool /*was_awaited*/) { return false; }
  /// Called when a session opens. `new_incarnation` is true if our last session at this address was with another
  /// process.
  virtual void session_opened(PeerIndex peer, bool new_incarnation) = 0;
  /// The session, or the attempt to open one, is over, and nothing more of it will arrive. The client drops all that
  /// it had for the peer. A later `request_send` or `watch` tries a new session.
  virtual void session_ended(PeerIndex peer, Errc reason) = 0;
};

/// What the caller of `transmit` will do next, which decides what is worth holding back to share a packet.
enum class Moment : std::uint8_t {
  posting,    ///< The caller has posted an operation and may post more. One that is likely to be alone goes at once.
  returning,  ///< The caller is about to hand completions to the application, which may reply.
  waiting,    ///< The caller is waiting for something to happen, so nothing is held back.
};

/// All that a client says to its transport. Notes are cheap, may be repeated, and are acted on in the next `transmit`.
class TransportNotes {
 public:
  virtual ~TransportNotes() = default;

  /// The client has records for the peer: open a session if need be, and pull until the backlog is empty.
  virtual void request_send(PeerIndex peer) = 0;
  /// In place of `request_send`, and only from a post. Either sends the message in an open session whose peer is
  /// watched, so that no `transmit` is needed, or does nothing and returns false. It neither calls the client nor
  /// throws.
  virtual bool send_now(PeerIndex /*peer*/, const PushedMessage& /*message*/, const PushTerms& /*terms*/) {
    return false;
  }
  /// Open a session if need be, and end it if the peer falls silent while `waiting_on` holds.
  /// `request_send` implies this.
  virtual void watch(PeerIndex peer) = 0;
  /// End the session. No more of its records are delivered or pulled, and `session_ended` follows with this reason.
  virtual void abort(PeerIndex peer, Errc reason) = 0;
  /// An exit may take lent memory away at any moment, so from now on the peer must not read it behind our back.
  virtual void doubt_loans(PeerIndex /*peer*/) {}
  /// The memory of the payloads with this loan has gone. It follows `doubt_loans`.
  /// If the peer still lacks some of them, its client gets `payload_lost`, or else the session ends.
  virtual void loan_lost(PeerIndex peer, std::uint64_t /*loan*/) { abort(peer, Errc::canceled); }
  /// Whether a watched peer was last known to be alive over a peer timeout ago. It is given up by then, unless this
  /// process has been paused, and must first listen.
  virtual bool is_overdue(PeerIndex /*peer*/) { return false; }
  /// Makes sure that no handshake which the peer began before `now` opens a session. Only a transport whose handshakes
  /// can be delayed needs this.
  virtual void void_handshakes(PeerIndex /*peer*/, Time /*now*/) {}
};

/// How the network is treating one peer.
struct PathState {
  bool connecting = false;
  Duration stuck_for{};  ///< How long data has been in flight to the peer without any more of it being acknowledged.
  std::uint64_t unacknowledged_bytes = 0;
  /// The size in bytes to which packets have shrunk because larger ones were vanishing, or 0 if they have not.
  std::size_t reduced_mtu = 0;
  Duration rtt{}, min_rtt{};  ///< The smoothed and the minimum round trip to the peer, each 0 if not known.
  PeerPath path{};
  bool searching = false;  ///< Whether the peer is silent on its path, so that other paths are being tried.
  std::size_t adapter_pairs = 1, adapter_pairs_up = 1;
};

/// Whom a transport has last met at an address.
struct Acquaintance {
  std::uint64_t incarnation = 0;  ///< As in `Endpoint::incarnation`, or 0 if there has been no session.
  bool in_session = false;
};

class Transport : public TransportNotes {
 public:
  /// Whether `watch` would change nothing, so that the transport need not be run for it.
  virtual bool watching(PeerIndex /*peer*/) const { return false; }
  /// How much of its deadline a watched peer has used up. See `Endpoint::silence_of`.
  virtual Duration silence_of(PeerIndex /*peer*/, Time /*now*/) { return {}; }
  /// For how much of that time no other process of the peer's machine has answered either. The machine is then asked as
  /// often as it may be, for as long as this is called again and again. It is 0 for a transport that cannot tell.
  virtual Duration press_machine_of(PeerIndex /*peer*/, Time /*now*/) { return {}; }
  /// See `Liveness::unexcused_silence`.
  virtual Duration unexcused_silence_of(PeerIndex /*peer*/, Time /*now*/) { return {}; }
  /// The answer to `is_overdue`, for which somebody must supply the time.
  virtual bool is_overdue_at(PeerIndex /*peer*/, Time /*now*/) { return false; }
  virtual Acquaintance acquaintance_at(PeerIndex /*peer*/) const { return {}; }

  // Work. Each call does a bounded slice. Repeat with a fresh time for as long as it returns true.

  /// Takes in what has arrived. Returns whether there was anything.
  virtual bool receive(Time now) = 0;
  /// Runs timers, and sends. Returns whether it should be called again at once, even if the caller is about to leave.
  virtual bool transmit(Time now, Moment moment) = 0;
  /// Call when control returns to the application: after the last `transmit` of a post, or before completions are
  /// returned.
  virtual void caller_left(Time /*now*/) {}
  /// When `transmit(…, waiting)` is next needed if nothing arrives; in the past if something is held back.
  virtual Time next_deadline() const = 0;

  // Sleeping.

  /// A descriptor that becomes readable when `receive` has work, provided that `prepare_to_sleep` has returned true
  /// since the last `receive`.
  virtual int wait_descriptor() const = 0;
  virtual bool prepare_to_sleep() = 0;

  // Closing.

  /// Opens no more sessions. Sends what the client still has, waits until peers have it, and announces the close to
  /// each, which ends the session on both sides with `peer_closed` there and `closed` here.
  virtual void begin_close() = 0;
  /// After `begin_close`: how many peers are still owed something. The transport may be destroyed at any time, and
  /// then touches no payload again; it does not call the client from its destructor.
  virtual std::size_t lingering_peers() const = 0;
  /// Call when the time for closing has run out. Announces the close once to each peer that still lingers, unless the
  /// destructor does so anyway.
  virtual void cut_close_short(Time /*now*/) {}
  /// Call before the provider is destroyed, if that comes first. The transport may then only be destroyed too.
  virtual void close_lanes() {}

  // Exits, for a transport whose peers may be on other machines.

  /// This endpoint's incarnation, which a notice of its exit must name. 0 for a transport that has no such notices.
  virtual std::uint64_t incarnation() const { return 0; }
  /// The number that the peer left for others when it exited, if its exit is known. See `Endpoint::last_words_of`.
  virtual std::optional<std::uint64_t> last_words_of(PeerIndex /*peer*/, Time /*now*/) const { return std::nullopt; }
  /// The last words of some endpoint that has had this address, and is gone. It need not be the one that is there now.
  virtual std::optional<std::uint64_t> words_left_at(const Address& /*address*/) const { return std::nullopt; }
  /// Whether the machine of a long silent peer has lately said, without proof, that nothing listens at its address.
  virtual bool seems_vacant(PeerIndex /*peer*/, Time /*now*/) const { return false; }

  // Looking inside. A transport without a network has nothing to show.

  virtual PathState path_to(PeerIndex /*peer*/, Time /*now*/) const { return {}; }
  virtual void measure(Gauges& /*gauges*/) const {}
  virtual DurationCounts round_trips() const { return {}; }
};

}  // namespace sennit
