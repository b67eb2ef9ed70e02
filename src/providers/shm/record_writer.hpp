// The sending half of a session. It asks the client for records, packs them into frames, and chooses each payload's
// protocol. A small payload goes inline in the ring, and a larger one through the bounce pool. If the receiver has
// asked for a single copy, only the payload's address is sent. These are UCX's short, bcopy and zcopy protocols.
//
// The invariant is that a payload sent by address stays on loan from the client until the receiver has passed its
// frame, or has been told that the session is over.
#pragma once

#include <array>
#include <cstdint>

#include "providers/shm/bounce_pool.hpp"
#include "providers/shm/record.hpp"
#include "providers/shm/ring.hpp"
#include "providers/shm/single_copy_gate.hpp"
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
    const bool& high_fan_in;  ///< Whether the endpoint has too many sessions to keep a large ring for each.
    const Time& clock;        ///< The time of the endpoint's latest poll.
  };

  RecordWriter(PeerIndex peer, const Shared& shared, SessionMemory& memory, std::size_t ours, std::size_t theirs);

  /// Sends a bounded number of records, and none once `close_reason` is set. Returns whether more could be sent at
  /// once.
  bool send(Errc& close_reason);
  /// Writes one frame with the message and our count, unless it would have to wait for room or might use a single copy.
  bool send_now(const PushedMessage& message, const PushTerms& terms, CountInFrame count);
  UnconfirmedPushes& unconfirmed() { return unconfirmed_; }
  /// Prepares the ring for a write. Call it when something has come from the peer, since we will probably reply or
  /// acknowledge.
  void expect_reply() { ring_.expect_reply(); }
  /// Prepares the pool for another push like the last. Call it as soon as something has come from the peer, whose
  /// processor has fetched those lines too, in its eagerness.
  void expect_bounced_reply() {
    if (last_bounced_bytes_ != 0) lease_.prefetch_next(std::exchange(last_bounced_bytes_, 0));
  }
  /// Whether we are waiting for the reader: to make room for records, or to read payloads from our memory.
  bool stalled() const { return blocked_ || loan_count_ != 0; }
  /// Whether we were waiting for the reader and it has moved since, so that it is worth calling `send` again.
  bool resumable() const { return stalled() && ring_.reader_moved(); }
  /// Whether our ring holds frames that the peer has yet to read.
  bool unread() const { return !ring_.all_read(); }
  bool records_unread() const { return ring_.records_unread(); }
  bool holds_large_ring() const { return ring_.holds_large_ring(); }
  /// See `RingWriter::shrink`.
  void shrink_ring() { ring_.shrink(); }

  /// Returns to the client the payloads that the peer has read from our memory.
  void release_read_loans() {
    if (loan_count_ == 0) return;
    ring_.look_at_reader();
    release_loans_before(ring_.known_consumed());
  }
  /// Copies what the peer has failed to read from our memory, if it asks for that. Returns whether it must be notified.
  bool copy_on_request(Side& ours, Spill& spill);
  /// Call when the memory of the payloads with this loan has gone.
  void lose(std::uint64_t token);
  /// Whether the peer's core has a large transfer of ours to copy just now.
  bool peer_has_bulk_to_read() { return bulk_unread() && bulk_still_unread(); }
  /// It leaves the reader's line alone if only the block of an unconfirmed push could come back.
  void release_consumed_blocks() {
    if (unconfirmed_.empty() || lease_.held_bytes() > kBlockBytes) lease_.release_consumed();
  }

  /// Gives all lent payloads back to the client. Call it only once the peer has been told that the session is over, and
  /// so trusts nothing more that it reads from our memory.
  void recall_loans();
  bool holds_blocks();

 private:
  /// A payload that the peer is to read from our memory.
  struct Loan {
    std::uint64_t frame, token;
    ConstBytes payload;
    bool lost = false;
  };
  static constexpr std::size_t kMostLoans = 32;
  /// The unread bytes from which the peer counts as busy copying. Less is over before the next message of an exchange.
  static constexpr std::size_t kBulkBytes = 4 * kBlockBytes;

  bool bulk_unread() const { return loaned_bytes_ + lease_.held_bytes() >= kBulkBytes; }
  [[gnu::noinline]] bool bulk_still_unread();
  std::size_t payload_room();
  RecordWord write_record(std::byte* at, const OutRecord& record, std::size_t room, std::uint32_t single_copy_classes);
  [[gnu::noinline]] bool push_lines(const PushedMessage& message, ConstBytes prelude, CountInFrame count);
  BounceReference copy_to_pool(ConstBytes payload);
  [[gnu::noinline]] void release_loans_before(std::uint64_t position);

  const PeerIndex peer_;
  TransportClient& client_;
  Statistics& statistics_;
  FrameDraft& draft_;
  const Side& theirs_;
  RingWriter ring_;
  UnconfirmedPushes unconfirmed_;
  BouncePool::Lease lease_;
  bool blocked_ = false;
  std::size_t last_bounced_bytes_ =
      0;  ///< The size of the last push that went through the pool and our cache, until a reply.
  std::uint32_t copies_made_ = 0;
  std::size_t first_loan_ = 0, loan_count_ = 0, loaned_bytes_ = 0;
  SingleCopyGate gate_;
  StoreSelector store_selector_;
  std::array<Loan, kMostLoans> loans_{};
};

}  // namespace sennit::shm
