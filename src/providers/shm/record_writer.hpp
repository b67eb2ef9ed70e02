// The sending half of a session: pulls records from the client, and decides where each payload travels.
#pragma once

#include <array>
#include <cstdint>

#include "providers/shm/bounce_pool.hpp"
#include "providers/shm/record.hpp"
#include "providers/shm/ring.hpp"
#include "sennit/statistics.hpp"
#include "transport/transport.hpp"

namespace sennit::shm {

class RecordWriter {
 public:
  /// What all writers of an endpoint use.
  struct Shared {
    TransportClient& client;
    Statistics& statistics;
    BouncePool& bounce_pool;
    FrameDraft& draft;
  };

  RecordWriter(PeerIndex peer, const Shared& shared, Side& ours, const Side& theirs);

  /// Pulls a bounded number of records, and none once `close_reason` is set. Returns whether more could be pulled at
  /// once.
  bool send(const Errc& close_reason);
  /// Whether records wait for room, or payloads to be fetched: whether the reader's progress matters.
  bool stalled() const { return blocked_ || loan_count_ != 0; }
  /// Whether it is worth calling `send` again.
  bool resumable() const { return stalled() && ring_.reader_moved(); }
  /// Whether the peer has yet to read something.
  bool unread() const { return !ring_.all_read(); }

  /// Once the peer has been told that the session is over, and so will trust nothing more that it fetches.
  void recall_loans();
  bool holds_blocks();

 private:
  /// A payload that the peer is to fetch.
  struct Loan {
    std::uint64_t frame, token;
  };
  static constexpr std::size_t kMostLoans = 8;

  std::size_t payload_room();
  RecordWord write_record(std::byte* at, const OutRecord& record, std::size_t room);
  void release_loans_before(std::uint64_t position);

  const PeerIndex peer_;
  TransportClient& client_;
  Statistics& statistics_;
  FrameDraft& draft_;
  const Side& theirs_;
  RingWriter ring_;
  BouncePool::Lease lease_;
  bool blocked_ = false;
  std::size_t first_loan_ = 0, loan_count_ = 0;
  std::array<Loan, kMostLoans> loans_{};
};

}  // namespace sennit::shm
