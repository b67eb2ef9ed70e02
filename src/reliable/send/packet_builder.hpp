// Builds packets and hands them to the provider, within whatever limits it declares.
//
// Packets for one destination join a burst while they can, which is what UDP segmentation offload takes, and bursts go
// out together. A packet's bytes are checksummed as they are copied to a ring of staging memory, which is registered if
// the provider needs that. Bytes in a registered region of the application's are not copied, but named in the burst's
// gather list.
//
// Invariant: every packet of a burst but the last is full, and no staged byte is overwritten before its burst finishes.
// So a packet can be encrypted in place: no device sees its plaintext, or that of a later one.
#pragma once

#include <cstring>
#include <deque>
#include <optional>
#include <vector>

#include "base/aligned_bytes.hpp"
#include "paths/path.hpp"
#include "sennit/datagram_provider.hpp"
#include "sennit/statistics.hpp"
#include "wire/checksum.hpp"

namespace sennit::reliable {

/// About what it takes to send a packet of a burst, without offload.
inline constexpr Duration kTimePerPacket = std::chrono::microseconds(3);

class PacketBuilder {
 public:
  /// Counts bursts: "all that was built until now".
  using Ticket = std::uint64_t;

  PacketBuilder(DatagramProvider& provider, Statistics& statistics);
  ~PacketBuilder();
  PacketBuilder(const PacketBuilder&) = delete;
  PacketBuilder& operator=(const PacketBuilder&) = delete;

  const ProviderLimits& limits() const { return limits_; }

  /// Starts a packet of at most `packet_bytes`, which include the departure's envelope. False if there is no room until
  /// the provider has taken some.
  bool begin_packet(const paths::Departure& departure, std::size_t packet_bytes);
  /// Starts a packet that is smaller than `least_packet_bytes`, straight after one from `begin_packet` or a refusal of
  /// the next. Room for that is always kept, so that no amount of data can shut out the ACK frame that ends it.
  void begin_trailing_packet(const paths::Departure& departure, std::size_t packet_bytes);
  /// The next bytes of the packet, to be filled in.
  std::byte* extend(std::size_t size);
  /// Adds bytes to a packet that will get no checksum.
  void add_plain(ConstBytes bytes) { std::memcpy(extend(bytes.size()), bytes.data(), bytes.size()); }
  /// Adds bytes, without a copy if they have a key and that pays. All before them must have been filled in.
  void add(ConstBytes bytes, std::optional<MemoryKey> key);
  /// Ends the packet with its checksum.
  void end_packet();
  /// Ends a packet of plain bytes, and returns it for the caller to seal and then to `mask_header`.
  Bytes end_plain_packet();
  /// Masks the packet that has just ended, if its departure asks for that.
  void mask_header();
  /// Adds bytes behind the packet that has just ended, which must have left room for them.
  void append(ConstBytes bytes);
  /// Sends a finished packet, or returns false if there is no room. One that is too large is dropped.
  bool send_or_drop(const paths::Departure& departure, ConstBytes packet);

  /// Offers the provider what waits. Returns whether it took everything, and there is room for more.
  bool flush() { return idle() ? !full() : offer(); }
  /// Whether a packet found no room, and nothing has left or finished since.
  bool full() const { return full_at_ == accepted_ + finished_; }
  /// Whether nothing waits, and the device holds nothing.
  bool idle() const { return waiting_.empty() && accepted_ == finished_; }
  bool empty() const { return waiting_.empty(); }
  std::size_t waiting_bytes() const { return waiting_bytes_; }

  Ticket ticket() const { return accepted_ + waiting_.size(); }
  /// Whether the device is done with the bursts before the ticket, as of the last `flush`.
  bool finished(Ticket ticket) const { return finished_ >= ticket; }

 private:
  struct Draft {
    Address to;
    std::uint8_t adapter, flow;
    std::size_t first_piece;
    std::size_t packet_bytes;
    std::size_t packets = 0;
    std::size_t bytes = 0;
    std::size_t staging_start;
  };

  bool joins_last_burst(const paths::Departure& departure, std::size_t packet_bytes) const;
  bool has_room_for_burst();
  void begin_burst(const paths::Departure& departure, std::size_t packet_bytes);
  void start_packet(const paths::Departure& departure);
  void sum_staged();
  [[gnu::noinline]] bool offer();
  /// The device has finished all bursts but the last `held`.
  void note_finished(std::size_t held);
  void retire(std::size_t bursts);

  DatagramProvider& provider_;
  Statistics& statistics_;
  ProviderLimits limits_;
  std::size_t burst_room_;  ///< The staging that a burst may need, with its trailing packet.
  std::size_t staging_bytes_;
  AlignedBytes staging_;
  MemoryKey staging_key_{};
  std::size_t head_ = 0;                ///< Where the next staged byte goes.
  std::deque<std::size_t> unfinished_;  ///< Where the staging of each burst that the device holds starts.

  std::vector<Draft> waiting_;
  std::vector<BurstPiece> pieces_;  ///< Of all waiting bursts.
  std::vector<Burst> offered_;
  std::size_t waiting_bytes_ = 0;
  Ticket accepted_ = 0;
  Ticket finished_ = 0;
  Ticket full_at_ = ~Ticket{0};

  // The packet being built.
  std::byte* packet_ = nullptr;  ///< After its envelope.
  std::size_t envelope_size_ = 0;
  const wire::EnvelopeKey* mask_key_ = nullptr;
  wire::Checksum checksum_;
  std::size_t unsummed_ = 0;  ///< Where the staged bytes begin that `checksum_` has yet to take in.
  std::size_t packet_size_ = 0;
};

}  // namespace sennit::reliable
