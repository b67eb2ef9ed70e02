#pragma once

#include <cstdint>

#include "messaging/memory/buffer_pool.hpp"
#include "messaging/peers/peer_states.hpp"
#include "messaging/rma/answers.hpp"
#include "messaging/rma/region_table.hpp"
#include "messaging/sink.hpp"
#include "messaging/transfer/control_messages.hpp"
#include "sennit/statistics.hpp"

namespace sennit::messaging {

/// Sends what peers have read, straight from the region, and the results of their long fetching atomics. One
/// peer's replies leave in order, and each byte is taken from the region once, so reads take effect in order.
class Replies {
 public:
  Replies(PeerStates& peer_states, ControlMessages& control_messages, BufferPool& buffers, Sink& sink,
          Statistics& statistics, const RegionTable& regions)
      : peer_states_(peer_states),
        control_messages_(control_messages),
        buffers_(buffers),
        sink_(sink),
        statistics_(statistics),
        regions_(regions) {}

  /// Queues the reply to a read of at least one byte, whose key, range and rights have been checked. `strides` is
  /// null if its bytes are contiguous.
  void add_read(PeerState& peer_state, const RmaFields& access, std::uint64_t size, std::uint64_t serial,
                const Strides* strides);
  /// Queues the reply to a fetching atomic. Returns where to put its `size` bytes of result, or null if memory has run
  /// out.
  std::byte* add_result(PeerState& peer_state, std::uint32_t request, std::size_t size);

  /// Makes the next record of the peer's replies, if there is one. If a read's region has closed, the record says that
  /// it failed.
  bool next_record(PeerState& peer_state, std::size_t room, OutRecord& record);
  void released(std::uint32_t id);
  void drop_all(PeerState& peer_state);
  /// Makes sure that no read is counted whose reply the transport has yet to return.
  void session_failed(PeerIndex peer);
  Answers& answers() { return answers_; }

 private:
  Reply* add(PeerState& peer_state, std::uint32_t request, std::uint64_t size, const Buffer& result);
  /// The next bytes of a read, and at most `most` of them.
  ConstBytes next_bytes(const Region& region, const Reply& read, std::size_t most) const;
  bool cut_short(PeerState& peer_state, Reply& read, Errc reason, OutRecord& record);
  void unlist(PeerState& peer_state, Reply& reply);
  void retire(Reply& reply);

  PeerStates& peer_states_;
  ControlMessages& control_messages_;
  BufferPool& buffers_;
  Sink& sink_;
  Statistics& statistics_;
  const RegionTable& regions_;
  Answers answers_{peer_states_, control_messages_, regions_.closed_keys(), sink_};
  Slab<Reply> slab_;
  IntrusiveList<Reply, &Reply::hook> in_flight_;
};

}  // namespace sennit::messaging
