// One open session: a stream of records in each direction, and the control words for notification, keepalives and
// closing. Each word in its shared memory has one writer and there are no locks, so a peer may be killed or paused at
// any instruction without blocking us.
#pragma once

#include <cstdint>

#include "providers/shm/doorbell.hpp"
#include "providers/shm/record_reader.hpp"
#include "providers/shm/record_writer.hpp"

namespace sennit::shm {

class Session {
 public:
  Session(PeerIndex peer, HandshakeResult result, const RecordWriter::Shared& shared, Notifier& notifier);

  PeerIndex peer() const { return peer_; }

  // Records.

  RecordWriter& writer() { return writer_; }
  /// Has the peer ask for copies of what it would have read from our private memory.
  void doubt_memory() { ours_.memory_in_doubt.store(1); }
  /// Writes a bounded number of the client's records. Returns whether more could be sent at once.
  bool send() { return writer_.send(close_reason_); }
  bool send_now(const PushedMessage& message, const PushTerms& terms) {
    return close_reason_ == Errc::ok && writer_.send_now(message, terms, reader_.count());
  }
  /// Whether the peer's next read concerns us, so that it must notify us if we stop polling. Call it only then.
  bool await_reader() {
    writer_.unconfirmed().await();
    return writer_.stalled() || !writer_.unconfirmed().empty();
  }
  bool has_news() const { return reader_.has_frame() || has_notice(); }
  /// The short path of `receive`. Returns false if it does not apply.
  bool receive_lines() {
    return !has_notice() && !writer_.stalled() &&
           (reader_.receive_lines(close_reason_) || (!reader_.has_frame() && take_count()));
  }
  /// Call when traffic has paused.
  void use_pause() {
    if (close_reason_ == Errc::ok && !writer_.unconfirmed().take_kept()) close_reason_ = Errc::protocol_error;
    writer_.release_consumed_blocks();
  }
  /// Gives the client a bounded number of records, and answers probes.
  void receive() {
    if (has_notice()) [[unlikely]] {
      take_notice();
    }
    reader_.set_sender_busy(writer_.peer_has_bulk_to_read());
    reader_.receive(close_reason_);
    take_count();
    if (reader_.take_copy_request()) [[unlikely]] {
      notify();
    }
  }
  void set_high_fan_in(bool high_fan_in) { update(ours_.high_fan_in, high_fan_in); }
  /// Call while we wait with no reply expected, so that the peer stops holding delivery ACKs. It is told only every
  /// 16th time, since that costs it a cache miss.
  void waiting_for_ack() {
    if (++ack_waits_ % kAckWaitsPerNotice == 0) ours_.ack_waits.store(ack_waits_, std::memory_order_relaxed);
  }
  /// Whether the peer has said, since the last call, that it is waiting for a delivery ACK alone.
  bool take_peer_waited_for_ack() {
    const std::uint32_t waits = theirs_.ack_waits.load(std::memory_order_relaxed);
    return std::exchange(peer_ack_waits_, waits) != waits;
  }
  /// Delivers all records that are left in the ring of a peer that will write no more.
  void receive_rest();

  // Notification. A signal is sure to arrive only if a full fence lies between it and the write that it announces.

  /// Whether the peer seems to be polling this session.
  bool peer_polling() const {
    return theirs_.polling.load(std::memory_order_relaxed) != 0 && flags_.sleep.load(std::memory_order_relaxed) == 0;
  }
  bool peer_wants_room() const { return theirs_.wants_room.load(std::memory_order_relaxed) != 0; }
  /// Raises the session's flag at the peer, and wakes the peer, as far as it has work and would not
  /// notice.
  [[gnu::noinline]] void signal_if_owed();
  void set_flag(std::uint32_t flag) { ours_.flag.store(flag); }
  void set_polling(bool polling) { update(ours_.polling, polling); }
  /// Tells the peer whether to notify us when it has read something. Set it before we stop polling, and clear it
  /// afterwards.
  void want_room(bool wanted) { update(ours_.wants_room, wanted); }

  // Liveness and closing.

  /// Asks the peer for a sign of life, even if its doorbell page says that it is polling. Returns false if it is
  /// certainly dead.
  bool probe(Time now);
  /// Whether the peer's endpoint is still there, paused or not. Asking does not wake it.
  bool peer_exists();
  /// Whether the peer has gone without closing, and without ending the session.
  bool peer_has_crashed();
  /// When our last probe was sent, or nothing if the peer has not answered it yet.
  std::optional<Time> answered_probe() const;
  /// Nothing unless a probe is unanswered.
  std::optional<Awaited> awaited() const {
    return answered_probe() ? std::nullopt : std::optional(Awaited{memory_.process, unanswered_since_});
  }

  /// Why the session must end, or `ok`. Once it is set no record moves.
  Errc close_reason() const { return close_reason_; }
  void abort(Errc reason) {
    if (close_reason_ == Errc::ok) close_reason_ = reason;
  }
  /// Tells the peer that the session is over.
  void end(Ending ending);
  /// After `end`: whether the peer may still read blocks that we lent it.
  bool holds_blocks();

 private:
  static constexpr std::uint32_t kAckWaitsPerNotice = 16;

  /// Returns whether the peer's line had a new count.
  bool take_count() {
    if (!writer_.unconfirmed().has_news() || close_reason_ != Errc::ok) return false;
    if (!writer_.unconfirmed().look()) close_reason_ = Errc::protocol_error;
    return true;
  }
  bool has_notice() const { return theirs_.notices.load(std::memory_order_acquire) != notices_seen_; }
  [[gnu::noinline]] void take_notice();
  void post_notice();
  /// Makes the peer look at our control words, and wakes it if it sleeps.
  [[gnu::noinline]] void notify();
  void wake();

  const PeerIndex peer_;
  HandshakeResult memory_;
  Notifier& notifier_;
  Side& ours_;
  Side& theirs_;
  DoorbellFlags& flags_;
  std::uint32_t notices_seen_ = 0;
  std::uint32_t notices_sent_ = 0;
  std::uint32_t ack_waits_ = 0;
  std::uint32_t peer_ack_waits_ = 0;
  Errc close_reason_ = Errc::ok;
  RecordWriter writer_;
  RecordReader reader_;
  Time probed_at_{};
  Time unanswered_since_{};  ///< When the first probe was sent that followed the last answer.
  /// The value of our count of notices when the last probe was sent. The probe is answered once the peer echoes it.
  std::uint32_t probe_notice_ = 0;
};

}  // namespace sennit::shm
