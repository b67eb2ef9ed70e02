// One open session: records into our ring and out of the peer's, and the signals that go with them.
#pragma once

#include <cstdint>

#include "providers/shm/doorbell.hpp"
#include "providers/shm/handshake.hpp"
#include "providers/shm/outbox.hpp"
#include "providers/shm/ring.hpp"
#include "sennit/statistics.hpp"
#include "transport/transport.hpp"

namespace sennit::shm {

class Link {
 public:
  /// What all links of an endpoint share.
  struct Context {
    TransportClient& client;
    Statistics& statistics;
    Outbox& outbox;
    Ringer& ringer;
  };

  Link(PeerIndex peer, Introduction introduction, const Context& context);

  PeerIndex peer() const { return peer_; }
  Life life() const { return memory_.life; }

  // Records.

  /// Pulls a bounded number of records from the client. Returns whether more could be pulled at once.
  bool send();
  /// Whether the client has records that wait for the peer to make room.
  bool blocked() const { return blocked_; }
  /// Whether it is worth trying to `send` again.
  bool unblock();
  /// Whether the peer has yet to read something of ours.
  bool unread() const { return !writer_.all_read(); }

  bool has_news() const { return reader_.next_size() != 0 || has_notice(); }
  /// Gives the client a bounded number of records, and answers probes.
  void receive();
  /// Gives the client all that a peer who will write no more has left.
  void receive_rest();

  // Attention. A signal is sure to arrive only if a full fence lies between it and the write that it announces.

  /// Whether the peer seems to be polling this session.
  bool peer_attentive() const {
    return theirs_.polling.load(std::memory_order_relaxed) != 0 && lobby_.sleep.load(std::memory_order_relaxed) == 0;
  }
  bool peer_wants_room() const { return theirs_.wants_room.load(std::memory_order_relaxed) != 0; }
  void signal();
  void set_polling(bool polling) { ours_.polling.store(polling, std::memory_order_relaxed); }
  /// Before we look away: asks for a signal when there is room, if we are blocked.
  void ask_for_room();

  // Life and death.

  /// Asks for a sign of life, trusting nothing in the lobby. Returns false if the peer is certainly dead.
  bool probe(Time now);
  /// When the last probe was sent, if it has been answered.
  std::optional<Time> answered_probe() const;

  /// Why the session must end, or `ok`. Once it is set no record moves.
  Errc verdict() const { return verdict_; }
  void condemn(Errc reason) {
    if (verdict_ == Errc::ok) verdict_ = reason;
  }
  /// Tells the peer that the session is over.
  void end(Ending ending);
  /// After `end`: whether the peer may still read blocks that we lent it.
  bool holds_blocks();

 private:
  bool has_notice() const { return theirs_.notices.load(std::memory_order_acquire) != notices_seen_; }
  void take_notice();
  void receive_frames(std::size_t most);
  bool deliver(ConstBytes frame);
  std::size_t payload_room();
  std::size_t write_record(std::byte* at, std::size_t room, bool& urgent);
  void notify();

  const Context context_;
  const PeerIndex peer_;
  Introduction memory_;
  Side& ours_;
  Side& theirs_;
  Lobby& lobby_;
  RingWriter writer_;
  RingReader reader_;
  Outbox::Account account_;
  std::uint32_t notices_seen_ = 0;
  std::uint32_t notices_sent_ = 0;
  Time probed_at_{};
  Errc verdict_ = Errc::ok;
  bool blocked_ = false;
  bool asked_for_room_ = false;
};

}  // namespace sennit::shm
