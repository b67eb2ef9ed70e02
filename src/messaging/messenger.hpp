// The messaging layer's facade: all that `Endpoint` promises, above any `Transport`, with no I/O, clock or thread.
// docs/internals/messaging.md explains the protocol.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "messaging/pending.hpp"
#include "messaging/restarts.hpp"
#include "messaging/rma/region_table.hpp"
#include "messaging/sink.hpp"
#include "messaging/transfer/inject_ledger.hpp"
#include "messaging/transfer/plain_send.hpp"
#include "sennit/atomic.hpp"
#include "sennit/endpoint.hpp"
#include "sennit/settings.hpp"
#include "sennit/statistics.hpp"
#include "transport/observer.hpp"
#include "transport/transport.hpp"

namespace sennit::messaging {

/// Whether a send, write or non-fetching atomic gets a completion.
enum class Posting : std::uint8_t {
  normal,
  inject,  ///< Its data is copied, it produces no completion, and `flush` waits for it. Its counter still counts it.
};

/// The most busy peers whose state is kept at full size. That of the others is compacted (journal/busy-peers.md).
inline constexpr std::size_t kMostExpandedPeers = 2048;

/// One endpoint's messaging. Not thread-safe. A posting call only leaves notes with the transport: its caller then
/// runs `Transport::transmit`, if `take_transmit_due` says so. A send without `SendOptions::more` may leave at once, by
/// `TransportNotes::send_now`.
class Messenger final : public TransportClient {
 public:
  /// Copies what it needs of `settings`. The other arguments must outlive it.
  Messenger(const Settings& settings, Statistics& statistics, const RegionTable& regions, Sink& sink,
            std::size_t most_expanded_peers = kMostExpandedPeers);
  /// Completes no operation. The transport must be gone, or never run again, since it may hold payloads that die here.
  ~Messenger() override;

  /// Connects the transport. Call it once, before all else. With several transports, pass a router that picks one by
  /// peer.
  void attach(TransportNotes& transport);
  /// Applies the options that concern messaging. Call it before the first post, or never.
  void apply(const EndpointOptions& options);

  // Posting: as in `Endpoint`. `out_of_resources` means that memory ran out. If it does so while a compacted peer state
  // is needed, a receive, peek, discard or cancel throws `std::bad_alloc`: it was accepted, and `abandon` must follow.

  Status send(PeerIndex to, Tag tag, const ConstIoVec& data, const SendOptions& options,
              Posting posting = Posting::normal);
  Status receive(PeerIndex from, Tag tag, const IoVec& buffer, const ReceiveOptions& options);
  /// Shortcuts of those two, for a tagged message in one piece and a peer that is busy. Each does exactly what the
  /// other would, or else does nothing and returns false. Neither throws. Of a receive's options they read only
  /// `context`, `ignore`, `label` and `outlasts_closing`.
  template <PlainSend kForm>
  bool send_plain(PeerIndex to, Tag tag, ConstBytes data, const SendOptions& options);
  bool receive_plain(PeerIndex from, Tag tag, Bytes buffer, const ReceiveOptions& options);
  Status peek(PeerIndex from, Tag tag, PeekAction action, const ReceiveOptions& options);
  /// Receives a message that a peek has claimed. If its session has ended since, the receive is accepted and fails with
  /// the reason, as a `discard` does.
  Status receive_claimed(Claim claim, const IoVec& buffer, const ReceiveOptions& options);
  Status discard(Claim claim, const ReceiveOptions& options);
  Status watch(PeerIndex peer, const ReceiveOptions& options);
  bool cancel(void* context);
  bool withdraw(void* context);
  void cease_outlasting(void* context);
  Status put_back(PeerIndex from, const Completion& received, ConstBytes bytes, Tag ignore = 0);
  /// Whether the receive with this context is taking in a message of the peer's that came before `place`.
  bool is_overtaken(void* context, PeerIndex from, Claim place);
  /// A claim that is higher than that of every message that has arrived so far.
  Claim next_claim() const;
  /// Call when a peer has restarted at another address, so that its number still finds the messages that were put back.
  void move_returned_messages(PeerIndex from, PeerIndex to);
  /// Whether any message of the peer's has yet to match for the first time.
  bool keeps_messages_of(PeerIndex peer) const;
  /// What the application and the sessions have told of peers' restarts.
  Restarts& restarts();
  /// See `Answers::send_held`.
  void send_held_answers();
  /// See `Initiator::set_if_key_is_chosen`.
  void set_if_key_is_chosen(Errc refusal);
  Status read(PeerIndex from, RemoteAddress source, const IoVec& buffer, const SendOptions& options);
  Status write(PeerIndex to, RemoteAddress target, const ConstIoVec& data, const SendOptions& options,
               Posting posting = Posting::normal);
  /// One with `Accumulation::digest` needs the result of `digest_of` too.
  Status accumulate(PeerIndex to, RemoteAddress target, const ConstIoVec& data, const Accumulation& how,
                    const SendOptions& options, std::uint64_t digest = 0);
  Status atomic(PeerIndex to, RemoteAddress target, const Atomic& atomic, const SendOptions& options,
                Posting posting = Posting::normal);

  /// Finds out whether the session with a peer is with its present incarnation (P5). Once `pinging` is false, either
  /// it is, or the session has ended and all that came from it is gone. There is no completion.
  Status ping(PeerIndex peer);
  bool pinging() const;
  /// Whether closing has begun, after which nothing can be posted, not even a ping.
  bool closing() const;

  /// Whether the transport has been asked for anything since the last call, so that `transmit` should run.
  bool take_transmit_due();

  // Flushing: take a mark, make progress until `flushed(mark)`, then return `flush_result(mark)`.

  /// Says which thread posts the injects and buffered sends from now on.
  void set_poster(ThreadNumber thread);
  FlushMark flush_mark(ThreadNumber thread = {});
  /// Whether every inject that was posted before the mark was taken has succeeded or failed.
  bool flushed(const FlushMark& mark) const;
  /// The error of an inject that had not been reported when the mark was taken, or ok. So all flushes that wait
  /// together learn of it. Of later ones, only the first by the thread that posted it does.
  Status flush_result(const FlushMark& mark);
  /// How many of the thread's lost injects only other threads have been told of. `abandon` does not count those.
  std::uint64_t losses_reported_to_others(ThreadNumber thread) const;

  // Closing: `begin_close`; progress until `settled`; `Transport::begin_close`; progress until no peer lingers; destroy
  // the transport; `abandon`. Either wait may be cut short.

  /// Cancels unmatched receives and peeks. From here on posts get `closed`, and peers' unmatched sends `peer_closed`.
  void begin_close();
  /// Begins to close, as `Endpoint::hand_over` does. Make progress until `handed_over`, and then close as usual.
  void begin_hand_over(Sends which);
  bool handed_over() const;
  /// Whether every operation that was accepted has ended or, after a hand-over, been adopted.
  bool settled() const;
  /// For a process that is exiting: makes sure that no pending operation touches this memory again. If that throws
  /// `std::bad_alloc`, `abandon` must follow.
  void disown(AddressRange gone);
  /// For the same: disowns the sends, reads, writes and atomics that were pending at `disown`, and parks what arrives
  /// for receives until `resume`. Either may throw as `disown` does.
  void suspend();
  void resume();
  /// Whether a pending operation may yet touch the application's memory, perhaps leaving out receives from any peer.
  bool uses_callers_memory(bool only_with_named_peers) const;
  /// Completes every remaining operation as `canceled`, without waiting for the transport, which must never run again.
  /// The caller adds the peers that still linger to the report's `unconfirmed_peers`.
  CloseReport abandon();

  // Looking inside.

  /// Sets the clock for the ages in `pending`, which the caller keeps roughly current, and an observer, which may be
  /// null. Calling it is optional.
  void observe(const Time& clock, OperationObserver* observer);
  /// Lists the oldest `limit` requests, then receives, then unexpected messages. Takes time in proportion to the
  /// queues.
  std::vector<Pending> pending(std::size_t limit) const;
  void measure(Gauges& gauges) const;

  // For the transport.

  CallerState caller_state() const override;
  Backlog backlog(PeerIndex peer) const override;
  bool next_record(PeerIndex peer, std::size_t payload_room, OutRecord& record) override;
  void released(std::uint64_t loan) override;
  void record_arrived(PeerIndex peer, ConstBytes header, std::size_t payload_size, ConstBytes first) override;
  Reception message_arrived(PeerIndex peer, const PushedMessage& message) override;
  void delivered(PeerIndex peer, std::uint32_t id) override;
  Landing landing(PeerIndex peer) override;
  void landed(PeerIndex peer, std::size_t size) override;
  void payload_lost(PeerIndex peer) override;
  Intake intake(PeerIndex peer) const override;
  bool waiting_on(PeerIndex peer) const override;
  bool session_lapsed(PeerIndex peer, bool was_awaited) override;
  void session_opened(PeerIndex peer, bool new_incarnation) override;
  /// Reports a `failed` or `closed` event, unless the reason is `closed`, which fails operations as `canceled`.
  void session_ended(PeerIndex peer, Errc reason) override;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace sennit::messaging
