// The receiving half of a session: checks the peer's frames, and gives their records to the client.
#pragma once

#include <cstdint>

#include "providers/shm/fetch_gauge.hpp"
#include "providers/shm/handshake.hpp"
#include "providers/shm/record.hpp"
#include "providers/shm/ring.hpp"
#include "sennit/statistics.hpp"
#include "transport/transport.hpp"

namespace sennit::shm {

class RecordReader {
 public:
  RecordReader(PeerIndex peer, TransportClient& client, Statistics& statistics, const Introduction& memory);

  bool has_frame() const { return ring_.next_size() != 0; }
  /// Delivers a bounded number of records, and none once `verdict` is set. Sets it if the session cannot go on.
  void receive(Errc& verdict);

 private:
  /// Returns what the frame counts for in a slice.
  std::size_t deliver(ConstBytes frame, Errc& verdict);
  void deliver_distant(ConstBytes header, RecordWord word, Reference reference, Errc& verdict);
  void fetch(Reference address, std::size_t size, Errc& verdict);
  Errc fetch_piece(Reference address, Bytes into) const;

  const PeerIndex peer_;
  TransportClient& client_;
  Statistics& statistics_;
  const Introduction& memory_;
  RingReader ring_;
  FetchGauge gauge_;
};

}  // namespace sennit::shm
