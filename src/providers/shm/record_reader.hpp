// The receiving half of a session. It checks the peer's frames, gives their records to the client, and reads the
// payloads that were sent by address from the sender's memory.
//
// The peer can change shared memory at any moment, so each value is copied out once and then checked. Bytes read from
// the sender's memory count only if the session is still open after the read.
#pragma once

#include <cstdint>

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

  bool has_frame() const { return ring_.next_size() != 0; }
  /// Whether the sender has other copying to do, so that its share of two copies does not overlap with ours.
  void set_sender_busy(bool busy) { sender_busy_ = busy; }
  /// Delivers a bounded number of records, and none once `close_reason` is set. Sets it if the session cannot go on.
  void receive(Errc& close_reason);

 private:
  /// Returns what the frame counts for in a slice.
  std::size_t deliver(ConstBytes frame, Errc& close_reason);
  void deliver_distant(ConstBytes header, RecordWord word, Reference reference, Errc& close_reason);
  void read_from_sender(Reference address, std::size_t size, Errc& close_reason);
  void ask_for_protocols();
  Errc read_piece(Reference address, Bytes into) const;

  const PeerIndex peer_;
  TransportClient& client_;
  Statistics& statistics_;
  const HandshakeResult& memory_;
  RingReader ring_;
  bool sender_busy_ = false;
  std::array<ProtocolSelector, kSizeClasses> selectors_;
};

}  // namespace sennit::shm
