// Builds packets and hands them to the provider, within whatever limits it declares.
//
// Packets for one destination join a burst while they can, which is what UDP segmentation offload takes, and bursts go
// out together. Packets are built in a ring of staging memory, which is registered if the provider needs that. So no
// device ever reads the application's memory.
//
// Invariant: every packet of a burst but the last is full, and no staged byte is overwritten before its burst finishes.
// So a packet can be encrypted in place: no device sees its plaintext, or that of a later one.
#pragma once

#include <cstring>
#include <deque>
#include <vector>

#include "base/aligned_bytes.hpp"
#include "paths/path.hpp"
#include "sennit/datagram_provider.hpp"
#include "sennit/statistics.hpp"

namespace sennit::reliable {

/// About what it takes to send a packet of a burst, without offload.
inline constexpr Duration kTimePerPacket = std::chrono::microseconds(3);

class LaneOutput;

class PacketBuilder {
 public:
  /// A count of bursts since the start. It names all the bursts that had been built when it was taken.
  using Ticket = std::uint64_t;

  /// If there are `lanes`, bursts go to the provider through them.
  PacketBuilder(DatagramProvider& provider, Statistics& statistics, LaneOutput* lanes = nullptr);
  ~PacketBuilder();
  PacketBuilder(const PacketBuilder&) = delete;
  PacketBuilder& operator=(const PacketBuilder&) = delete;

  const ProviderLimits& limits() const { return limits_; }

  /// Starts a packet of at most `packet_bytes`, which include the departure's envelope. False if there is no room until
  /// the provider has taken some.
  bool begin_packet(const paths::Departure& departure, std::size_t packet_bytes);
  /// Starts a packet that is no larger than `least_packet_bytes`, straight after one from `begin_packet` or a refusal
  /// of the next. Room for that is always kept, so that no amount of data can shut out the ACK frame that ends it.
  void begin_trailing_packet(const paths::Departure& departure, std::size_t packet_bytes);
  /// Adds up to `most` whole packets of `packet_bytes` without an envelope, and returns them for the caller to fill in.
  /// They end with their burst. There are none if there is no room until the provider has taken some.
  Bytes add_packets(const paths::Departure& departure, std::size_t packet_bytes, std::size_t most);
  /// Lengthens the packet by `size` bytes, and returns them for the caller to fill in.
  std::byte* extend(std::size_t size);
  void add(ConstBytes bytes) { std::memcpy(extend(bytes.size()), bytes.data(), bytes.size()); }
  /// What the packet has so far, after any envelope.
  Bytes staged() const { return {packet_, &staging_[head_]}; }
  /// Ends the packet, and binds it to its envelope if it is going to a relay.
  void end_packet();
  /// Sends a finished packet, or returns false if there is no room. One that is too large is dropped.
  bool send_or_drop(const paths::Departure& departure, ConstBytes packet);
  /// Adds a finished packet to a burst of packets of `packet_bytes`, or returns false if there is no room.
  bool add_copy(const paths::Departure& departure, std::size_t packet_bytes, ConstBytes packet);

  /// Makes the next packet start a burst of its own, and returns the ticket for `take_back`.
  Ticket begin_apart() {
    if (!waiting_.empty()) waiting_.back().most_packets = waiting_.back().packets;
    return accepted_ + waiting_.size();
  }
  /// Calls `visit(burst)` for each waiting burst that was built since the ticket, and forgets them. It does nothing if
  /// they have over `most_bytes`, or a packet has been refused.
  template <class Visit>
  void take_back(Ticket since, std::size_t most_bytes, Visit visit) {
    const std::size_t first = since - std::min(since, accepted_);
    std::size_t bytes = 0;
    for (std::size_t i = first; i < waiting_.size(); ++i) bytes += waiting_[i].bytes();
    if (bytes == 0 || bytes > most_bytes || full()) return;
    for (std::size_t i = first; i < waiting_.size(); ++i) visit(waiting_[i].burst());
    head_ = start_of(waiting_[first]);
    waiting_bytes_ -= bytes;
    waiting_.resize(first);
  }

  /// Offers the waiting bursts to the provider. Returns whether it took them all, and there is room for more.
  bool flush() { return idle() ? !full() : offer(); }
  /// Whether a packet was refused for lack of room, and no burst has been taken or finished since.
  bool full() const { return full_; }
  /// Whether no burst waits for the provider, and the device has finished all that it took.
  bool idle() const { return waiting_.empty() && unfinished_.empty(); }
  bool empty() const { return waiting_.empty(); }
  std::size_t waiting_bytes() const { return waiting_bytes_; }

 private:
  struct Draft {
    Burst route;  ///< It has no pieces yet.
    BurstPiece staged;
    std::size_t most_packets;  ///< For how many packets the staging ring had room when the burst began.
    std::size_t packets = 0;

    std::size_t bytes() const { return staged.bytes.size(); }
    Burst burst() const { return {route.to, {&staged, 1}, route.packet_bytes, route.flow, route.adapter, route.ecn}; }
  };

  std::size_t start_of(const Draft& draft) const { return draft.staged.bytes.data() - staging_.get(); }
  bool joins_last_burst(const paths::Departure& departure, std::size_t packet_bytes) const;
  bool has_room_for_burst();
  void begin_burst(const paths::Departure& departure, std::size_t packet_bytes);
  void start_packet(const paths::Departure& departure);
  [[gnu::noinline]] bool offer();
  /// Records that the device has finished every burst that it took, except the last `held`.
  void note_finished(std::size_t held);
  void retire(std::size_t bursts);

  DatagramProvider& provider_;
  LaneOutput* lanes_;
  Statistics& statistics_;
  ProviderLimits limits_;
  std::size_t burst_room_;  ///< The bytes of staging memory that one burst may need, including a trailing ACK packet.
  std::size_t staging_bytes_;
  AlignedBytes staging_;
  MemoryKey staging_key_{};
  std::size_t head_ = 0;  ///< The offset in the ring of staging memory at which the next byte is written.
  /// For each burst that the device still holds, oldest first, the offset in the staging ring at which it starts.
  std::deque<std::size_t> unfinished_;

  std::vector<Draft> waiting_;
  std::vector<Burst> offered_;
  std::size_t waiting_bytes_ = 0;
  Ticket accepted_ = 0;
  bool full_ = false;

  // The packet being built.
  std::byte* packet_ = nullptr;  ///< The first byte, after any envelope, of the packet that is being built.
  std::size_t envelope_size_ = 0;
  const wire::EnvelopeKey* relay_key_ = nullptr;
};

}  // namespace sennit::reliable
