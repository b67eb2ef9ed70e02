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
  RecordReader(PeerIndex peer, TransportClient& client, Statistics& statistics, const HandshakeResult& memory);

  bool has_frame() const { return ring_.next_size() != 0 && unread_.size == 0; }
  /// Whether `receive` has asked the sender for a copy since the last call, so that the sender must be notified.
  bool take_copy_request() { return std::exchange(copy_requested_, false); }
  /// Whether the sender has other copying to do, so that its share of two copies does not overlap with ours.
  void set_sender_busy(bool busy) { sender_busy_ = busy; }
  /// Delivers a bounded number of records, and none once `close_reason` is set. Sets it if the session cannot go on.
  void receive(Errc& close_reason);

 private:
  /// What is left of a payload that was sent by address.
  struct Unread {
    Reference address = 0;
    std::size_t size = 0;
  };

  /// Returns what the frame counts for in a slice.
  std::size_t deliver(ConstBytes frame, Errc& close_reason);
  [[gnu::noinline]] void deliver_distant(ConstBytes header, RecordWord word, Reference reference, Errc& close_reason);
  void read_from_sender(Errc& close_reason);
  void ask_for_copy();
  /// Lands the sender's copy, if that has been made. Returns whether the payload is now complete.
  [[gnu::noinline]] bool take_copy(const Errc& close_reason);
  void ask_for_protocols();
  bool read_piece(Bytes into, Errc& close_reason) const;

  const PeerIndex peer_;
  TransportClient& client_;
  Statistics& statistics_;
  const HandshakeResult& memory_;
  RingReader ring_;
  Unread unread_;
  std::size_t stalled_frame_size_ = 0;  ///< Of the frame that `unread_` belongs to.
  std::uint32_t copies_wanted_ = 0;     ///< Once it is not 0, we ask for no more single copies.
  bool copy_requested_ = false;
  bool sender_busy_ = false;
  std::array<ProtocolSelector, kSizeClasses> selectors_;
};

}  // namespace sennit::shm
