// The receiving half of a session. It checks the peer's frames, gives their records to the client, and reads the
// payloads that were sent by address from the sender's memory.
//
// The peer can change shared memory at any moment, so each value is copied out once and then checked. Bytes read from
// the sender's memory count only if the session is still open after the read. If the kernel refuses a read, as
// it does for some kinds of memory, the stream stands still while the sender copies the payload for us, piece by piece.
#pragma once

#include <cstdint>
#include <utility>

#include "lanes/shared_copies.hpp"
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
               lanes::SharedCopies* copies = nullptr);

  bool has_frame() const { return ring_.next_size() != 0 && unread_.size == 0; }
  /// Whether `receive` has asked the sender for a copy since the last call, so that the sender must be notified.
  bool take_copy_request() { return std::exchange(copy_requested_, false); }
  /// Tells the reader whether the sender has other copying to do, so that its half of two copies would not overlap with
  /// ours.
  void set_sender_busy(bool busy) { sender_busy_ = busy; }
  /// Delivers a bounded number of records, and none once `close_reason` is set. It sets that if the session cannot go
  /// on.
  void receive(Errc& close_reason);

 private:
  /// What is left of a payload that was sent by address.
  struct Unread {
    Reference address = 0;
    std::size_t size = 0;
  };

  /// Gives a frame's records to the client. Returns how much that counts towards the bound on one `receive`.
  std::size_t deliver(ConstBytes frame, Errc& close_reason);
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
  lanes::SharedCopies* copies_;
  RingReader ring_;
  Unread unread_;
  /// The size of the frame whose payload `unread_` has yet to be read. The frame is consumed when that is done.
  std::size_t stalled_frame_size_ = 0;
  /// How often we have asked the sender to copy bytes that we could not read. After the first, we ask for no more
  /// single copies.
  std::uint32_t copies_wanted_ = 0;
  bool copy_requested_ = false;
  bool sender_busy_ = false;
  /// The bytes of the large payloads that have come in a row, with no smaller one outside the ring between them.
  std::size_t bulk_bytes_ = 0;
  bool has_idle_cores_ = false;  ///< As of the last time that those were many.
  std::array<ProtocolSelector, kSizeClasses> selectors_;
};

}  // namespace sennit::shm
