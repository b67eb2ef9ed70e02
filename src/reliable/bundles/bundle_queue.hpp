// Keeps copies of finished packets, packs them into the segments of bundles, and gives those to the packet builder as
// it has room.
#pragma once

#include <vector>

#include "reliable/loss/path_mtu.hpp"
#include "reliable/send/packet_builder.hpp"
#include "wire/bundle.hpp"

namespace sennit::reliable {

class BundleQueue {
 public:
  static constexpr std::size_t kStoreBytes = 176 << 10;

  struct Packet {
    ConstBytes bytes;
    std::uint8_t slot = 0;
  };

  BundleQueue(const Secret& job_key, PacketBuilder& packet_builder, Statistics& statistics)
      : packet_builder_(packet_builder), statistics_(statistics), mask_(job_key) {}

  // The store. What is kept there stays until `flush` returns true.

  std::size_t kept_bytes() const { return kept_bytes_; }
  Bytes room();
  /// Keeps so many bytes at the start of `room`.
  void keep(std::size_t bytes) { kept_bytes_ += bytes; }
  /// Calls `build`, and makes the packets that it builds small enough for a segment. Then it takes them back from the
  /// packet builder into `room`, and calls `visit(packet, ecn)` for each. If they have over `most_bytes`, or the packet
  /// builder is full, they stay there, and go directly. Returns the bytes that were taken.
  template <class Build, class Visit>
  std::size_t capture(PathMtu& mtu, std::size_t most_bytes, Build build, Visit visit) {
    const PacketBuilder::Ticket before = packet_builder_.begin_apart();
    mtu.reserve(wire::Segment::kOverheadBytes);
    build();
    mtu.reserve(0);
    const Bytes space = room();
    std::byte* end = space.data();
    packet_builder_.take_back(before, std::min(most_bytes, space.size()), [&](const Burst& burst) {
      const std::byte* next = end;
      for (const BurstPiece& piece : burst.pieces) end = std::copy_n(piece.bytes.data(), piece.bytes.size(), end);
      for (; next < end; next += burst.packet_bytes)
        visit(ConstBytes(next, std::min<std::size_t>(end - next, burst.packet_bytes)), burst.ecn);
    });
    return end - space.data();
  }

  // The queue. Push packets that are kept in the store, and then say how they go.

  void push(Packet packet) { queue_.push_back(packet); }
  void end_direct(const paths::Departure& departure, std::size_t packet_bytes);
  /// The bundle goes to the carrier with whom we have the session `carrier_id`. Without one it is a fan-in bundle.
  /// Each packet must fit in a segment of `most_bytes`.
  void end_bundle(const paths::Departure& departure, std::optional<std::uint64_t> carrier_id, std::size_t most_bytes);
  /// Gives the queue to the packet builder. Returns false if that has no room yet for the rest.
  bool flush();

 private:
  /// The `queue_` up to `end`, as one bundle or directly.
  struct Send {
    paths::Departure departure;
    std::size_t packet_bytes;  ///< The size of its segments, or else of its packets.
    std::size_t end;
    std::optional<std::uint64_t> carrier_id{};
    wire::Segment::Place next{};  ///< Of its next segment. The count is 0 if it goes directly.
    bool splits = false;          ///< Whether a packet that does not fit is begun, and goes on in the next segment.
  };

  /// What one segment holds.
  struct Cut {
    std::size_t end = 0;         ///< In `queue_`, of the packets that it begins.
    std::size_t bytes = 0;       ///< Its size without padding.
    std::size_t rest_bytes = 0;  ///< Of its last packet, which are left for the next segment.
  };

  /// Sets the count and the size of the segments for the `queue_` from `first` on.
  void count_segments(Send& send, std::size_t first, std::size_t most_bytes) const;
  Cut cut_after(const Cut& before, const Send& send, std::size_t most_bytes) const;
  bool send_segment(Send& send);

  PacketBuilder& packet_builder_;
  Statistics& statistics_;
  wire::BundleMask mask_;

  AlignedBytes store_;
  std::size_t kept_bytes_ = 0;
  // What is queued, and how much of each list the packet builder has taken.
  std::vector<Packet> queue_;
  std::vector<Send> sends_;
  std::size_t next_packet_ = 0, next_send_ = 0;
};

}  // namespace sennit::reliable
