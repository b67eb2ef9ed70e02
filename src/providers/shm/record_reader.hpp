// The receiving half of a session. It checks the peer's frames, gives their records to the client, and reads the
// payloads that were sent by address from the sender's memory.
//
// The peer can change shared memory at any moment, so each value is copied out once and then checked. Bytes read from
// the sender's memory count only if the session is still open after the read. If the kernel refuses a read, as
// it does for some kinds of memory, the stream stands still while the sender copies the payload for us, piece by piece.
#pragma once

#include <cstdint>
#include <utility>

#include "providers/shm/handshake.hpp"
#include "providers/shm/protocol_selector.hpp"
#include "providers/shm/record.hpp"
#include "providers/shm/ring.hpp"
#include "sennit/statistics.hpp"
#include "transport/transport.hpp"

namespace sennit::shm {

class RecordReader {
 public:
  RecordReader(PeerIndex peer, TransportClient& client, Statistics& statistics, const HandshakeResult& memory,
               UnconfirmedPushes& our_pushes);

  bool has_frame() const { return ring_.next_size() != 0 && unread_.size == 0; }
  /// Whether `receive` has asked the sender for a copy since the last call, so that the sender must be notified.
  bool take_copy_request() { return std::exchange(copy_requested_, false); }
  /// Tells the reader whether the sender has other copying to do, so that its half of two copies would not overlap with
  /// ours.
  void set_sender_busy(bool busy) { sender_busy_ = busy; }
  /// Delivers a bounded number of records, and none once `close_reason` is set. It sets that if the session cannot go
  /// on.
  void receive(Errc& close_reason);
  /// The short path of `receive`, for pushed messages that take one cache line. Returns false, and does nothing, if the
  /// next frame is not one.
  bool receive_lines(Errc& close_reason);
  CountInFrame count() const { return pushes_read_.for_frame(); }

 private:
  /// What is left of a payload that was sent by address.
  struct Unread {
    Reference address = 0;
    std::size_t size = 0;
  };

  /// Gives a frame's records to the client. Returns how much that counts towards the bound on one `receive`.
  [[gnu::noinline]] std::size_t deliver(ConstBytes frame, Errc& close_reason);
  /// The payload that a pushed message names in the pool. Its `data` is null if it would lie outside.
  ConstBytes bounced_payload(const std::byte* body, PushedWord word) const;
  /// Takes the count in a pushed message. Returns whether the session goes on.
  bool take_count(const std::byte* body, PushedWord word, Errc& close_reason);
  Reception hand_over(const std::byte* body, PushedWord word, ConstBytes payload);
  Reception deliver_pushed(ConstBytes frame, PushedWord word, Errc& close_reason);
  /// Returns whether the session goes on.
  [[gnu::noinline]] bool deliver_prelude(ConstBytes prelude, Errc& close_reason);
  [[gnu::noinline]] void deliver_distant(ConstBytes header, RecordWord word, Reference reference, Errc& close_reason);
  void read_from_sender(Errc& close_reason);
  void ask_for_copy();
  /// Takes the bytes that the sender has copied to its spill area, if it has. Returns whether the payload is now
  /// complete.
  [[gnu::noinline]] bool take_copy(const Errc& close_reason);
  void ask_for_protocols();
  bool read_piece(Bytes into, Errc& close_reason) const;

  const PeerIndex peer_;
  TransportClient& client_;
  Statistics& statistics_;
  const HandshakeResult& memory_;
  RingReader ring_;
  PushesRead pushes_read_;
  UnconfirmedPushes& our_pushes_;
  Unread unread_;
  /// The size of the frame whose payload `unread_` has yet to be read. The frame is consumed when that is done.
  std::size_t stalled_frame_size_ = 0;
  /// How often we have asked the sender to copy bytes that we could not read. After the first, we ask for no more
  /// single copies.
  std::uint32_t copies_wanted_ = 0;
  bool copy_requested_ = false;
  bool sender_busy_ = false;
  std::array<ProtocolSelector, kSizeClasses> selectors_;
};

}  // namespace sennit::shm
