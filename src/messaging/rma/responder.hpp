#pragma once

#include <cstdint>
#include <optional>
#include <set>

#include "messaging/completions.hpp"
#include "messaging/memory/buffer_pool.hpp"
#include "messaging/peers/peer_states.hpp"
#include "messaging/rma/accumulator.hpp"
#include "messaging/rma/region_table.hpp"
#include "messaging/rma/replies.hpp"
#include "messaging/sink.hpp"
#include "messaging/transfer/control_messages.hpp"
#include "sennit/statistics.hpp"

namespace sennit::messaging {

/// A peer's write or atomic whose bytes are coming, or its read or write whose strides are.
struct IncomingRma {
  enum class StridesDue : std::uint8_t { no, for_read, for_write };

  RmaFields access{};
  std::uint64_t size = 0;
  std::uint64_t arrived = 0;
  /// For a write, the serial number of its region when it began. If that changes, the region has been closed.
  std::uint64_t serial = 0;
  std::optional<std::uint64_t> data;
  std::optional<AtomicFields> atomic;
  StridesDue strides_due = StridesDue::no;
  std::optional<Strides> strides;
  std::optional<Accumulator> accumulator;
  Buffer operands;  ///< For an atomic, a copy of its operands and compare values, kept until all have come.
  /// The error that the operation will be answered with, or ok. After an error its remaining bytes are discarded.
  Status status;
  std::uint32_t id = 0;
  bool lent = false;
};

/// The target of RMA operations. It serves each as it arrives, and since the transport delivers each record exactly
/// once, an atomic is applied exactly once (P3). Nothing that a peer says is trusted, and since a region may close at
/// any time, it is looked up afresh whenever it is touched.
///
/// Methods that take a record return false if it is malformed. A bad key, range or right is not: it gets an error.
class Responder {
 public:
  Responder(PeerStates& peer_states, ControlMessages& control_messages, BufferPool& buffers, Completions& completions,
            Sink& sink, Statistics& statistics, const RegionTable& regions)
      : peer_states_(peer_states),
        control_messages_(control_messages),
        buffers_(buffers),
        completions_(completions),
        sink_(sink),
        statistics_(statistics),
        regions_(regions),
        replies_(peer_states, control_messages, buffers, sink, statistics, regions) {}

  bool read_arrived(PeerState& peer_state, const RmaFields& access, std::uint64_t size, bool is_strided);
  bool write_arrived(PeerState& peer_state, const RmaFields& access, std::uint64_t size,
                     std::optional<std::uint64_t> data, const std::optional<AccumulateFields>& accumulation,
                     bool is_strided);
  bool strides_arrived(PeerState& peer_state, const Strides& strides);
  bool atomic_arrived(PeerState& peer_state, const RmaFields& access, const AtomicFields& atomic);

  /// How many bytes of the peer's present write or atomic have yet to arrive. 0 if none is under way.
  static std::uint64_t expected(const PeerState& peer_state) {
    const IncomingRma* incoming = peer_state.incoming;
    return incoming && incoming->strides_due == IncomingRma::StridesDue::no ? incoming->size - incoming->arrived : 0;
  }
  /// Whether the next bytes of the peer's write must be given to `place`, since they have no `landing`.
  static bool is_staged(const PeerState& peer_state) {
    const IncomingRma& write = *peer_state.incoming;
    return write.status.ok() && (write.accumulator || (write.strides && Staging::is_needed_for(*write.strides)));
  }
  void place(const PeerState& peer_state, ConstBytes bytes);
  /// Where to copy the next bytes of the peer's write or atomic. Empty if they are to be discarded.
  Bytes landing(const PeerState& peer_state);
  void landed(PeerState& peer_state, std::size_t size);

  /// Fails the write under way, which an exit on either side has stopped, and all later writes and atomics of the
  /// session, as `canceled`. One of those may be the flag which says that the data is there.
  void bytes_lost(const PeerState& peer_state);
  /// Call when any session ends, whether or not there is a `PeerState`.
  void forget_peer(PeerIndex peer) {
    with_lost_bytes_.erase(peer);
    replies_.answers().session_ended(peer);
  }

  Replies& replies() { return replies_; }
  void session_ended(PeerState& peer_state);

 private:
  static bool admits(const PeerState& peer_state, std::uint32_t cost) {
    return !peer_state.incoming && peer_state.control_messages.answers + peer_state.reply_cost + cost <= kRmaWindow;
  }
  /// Why the access may not use the region that its key has found, or `ok`. It is never `ok` for a null `region`.
  Errc refusal_of(const RmaFields& access, const Region* region) const;
  IncomingRma* begin(PeerState& peer_state, const RmaFields& access, std::uint64_t size);
  void serve_read(PeerState& peer_state, const RmaFields& access, std::uint64_t size, const Strides* strides);
  /// Checks a write of which all but the bytes are known.
  void start_write(PeerState& peer_state, IncomingRma& write);
  /// Whether the peer's write or atomic may go on. If not, it has been cut short.
  bool goes_on(const PeerState& peer_state);
  /// Has the rest of the write discarded, and returns the empty landing that says so.
  Bytes cut_short(IncomingRma& write, Errc reason);
  void finish_write(PeerState& peer_state, const IncomingRma& write);
  void finish_atomic(PeerState& peer_state, const IncomingRma& incoming);
  void refuse(PeerState& peer_state, std::uint32_t id, Status status);
  void end(PeerState& peer_state);

  PeerStates& peer_states_;
  ControlMessages& control_messages_;
  BufferPool& buffers_;
  Completions& completions_;
  Sink& sink_;
  Statistics& statistics_;
  const RegionTable& regions_;
  Slab<IncomingRma> incoming_;
  Replies replies_;
  std::set<PeerIndex> with_lost_bytes_;  ///< The peers for whose present session `bytes_lost` has been called.
};

}  // namespace sennit::messaging
