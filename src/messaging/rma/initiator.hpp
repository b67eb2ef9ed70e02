#pragma once

#include <cstdint>
#include <utility>

#include "messaging/peers/peer_states.hpp"
#include "messaging/transfer/requests.hpp"
#include "sennit/atomic.hpp"
#include "sennit/statistics.hpp"

namespace sennit::messaging {

/// The initiator of RMA operations: reads, writes and atomics. Those to one peer go out strictly in order, and within a
/// window, which bounds what that peer has to keep for us. The peer applies an atomic as it arrives, but takes a read's
/// bytes only when it can send them. So an atomic that fetches waits here until earlier reads have ended, or they could
/// see a later state of the memory than it does.
///
/// Methods that take a peer's response return false, or null, if it is malformed.
class Initiator {
 public:
  Initiator(PeerStates& peer_states, BufferPool& buffers, Statistics& statistics, Requests& requests)
      : peer_states_(peer_states), buffers_(buffers), statistics_(statistics), requests_(requests) {}

  /// Sets `RmaFields::if_key_is_chosen` for the operations that are posted from now on.
  void set_if_key_is_chosen(Errc refusal) { if_key_is_chosen_ = refusal; }
  /// Sets it to `peer_restarted` for those that have yet to be sent to the peer.
  static void keep_from_chosen_keys(PeerState& peer_state);

  Status read(PeerIndex from, RemoteAddress source, const IoVec& buffer, const SendOptions& options);
  Status write(PeerIndex to, RemoteAddress target, const ConstIoVec& data, const SendOptions& options, bool injected);
  Status accumulate(PeerIndex to, RemoteAddress target, const ConstIoVec& data, const Accumulation& how,
                    const SendOptions& options, std::uint64_t digest);
  Status atomic(PeerIndex to, RemoteAddress target, const Atomic& atomic, const SendOptions& options, bool injected);
  /// Posts an empty read beyond the end of any region. The peer's library refuses it without the application's
  /// knowledge, which proves that the session is with an incarnation that was alive after this call.
  Status ping(PeerIndex peer, Ping purpose = Ping::for_restart);

  /// The size in bytes of the next RMA operation to be sent to the peer, if that is a read. Otherwise 0.
  static std::uint32_t next_read_bytes(const PeerState& peer_state);
  static std::uint64_t backlog(const PeerState& peer_state) {
    return sendable(peer_state) ? peer_state.requests.rma_bytes : 0;
  }
  /// Makes the next record of the peer's RMA operations, with at most `room` bytes of payload. False if there is none.
  static bool next_record(PeerState& peer_state, std::size_t room, OutRecord& record);

  bool answer(PeerState& peer_state, Request& request, Status status);
  bool fetched(PeerState& peer_state, std::uint32_t id, ConstBytes result);

  /// Our request that a `reply` record names, or null unless it still lacks at least `size` bytes.
  Request* find_replied(const PeerState& peer_state, std::uint32_t id, std::size_t size) const;
  /// Where a fetching atomic's results go, from `offset` to the end of that piece.
  static Bytes result_at(const Request& request, std::uint64_t offset);
  static Bytes landing(const Request& request);
  void landed(PeerState& peer_state, Request& request, std::size_t size);

 private:
  /// Posts a read or write of `size` bytes.
  Status post(const Requests::Draft& draft, RemoteAddress address, std::size_t size,
              const std::optional<AccumulateFields>& accumulation = {});
  static Request* sendable(const PeerState& peer_state);
  static void write_fields(const Request& request, OutRecord& record);
  static void write_terms(Request& request, OutRecord& record);
  void finish(PeerState& peer_state, Request& request, Status status);

  PeerStates& peer_states_;
  BufferPool& buffers_;
  Statistics& statistics_;
  Errc if_key_is_chosen_ = Errc::ok;
  Requests& requests_;
};

}  // namespace sennit::messaging
