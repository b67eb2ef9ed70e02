// The receiving half of a session: checks the peer's frames, and gives their records to the client.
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
  /// Delivers a bounded number of records, and none once `close_reason` is set. Sets it if the session cannot go on.
  void receive(Errc& close_reason);

 private:
  /// Returns what the frame counts for in a slice.
  std::size_t deliver(ConstBytes frame, Errc& close_reason);
  void deliver_distant(ConstBytes header, RecordWord word, Reference reference, Errc& close_reason);
  void read_from_sender(Reference address, std::size_t size, Errc& close_reason);
  Errc read_piece(Reference address, Bytes into) const;

  const PeerIndex peer_;
  TransportClient& client_;
  Statistics& statistics_;
  const HandshakeResult& memory_;
  RingReader ring_;
  ProtocolSelector selector_;
};

}  // namespace sennit::shm
