// The provider interface. A provider moves batches of packets, and may lose, duplicate, reorder or corrupt them.
// Implement `DatagramProvider`, name it in `Fabric::add_provider`, and the shared reliability layer does the rest.
// Calls on one provider never overlap, though they may come from different threads. None of them may block.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "sennit/address.hpp"
#include "sennit/buffers.hpp"
#include "sennit/export.hpp"
#include "sennit/settings.hpp"
#include "sennit/time.hpp"

namespace sennit {

struct ProviderLimits {
  /// The size in bytes of packet that every provider must be able to carry.
  static constexpr std::size_t least_packet_bytes = 512;
  /// The most bytes in one `Burst`, whatever the limits allow. It is one UDP datagram, which is what offload takes.
  static constexpr std::size_t most_burst_bytes = 65507;

  std::size_t packet_bytes = 1472;       ///< The size in bytes of the largest packet.
  std::size_t burst_packets = 1;         ///< The most packets in one `Burst`.
  std::size_t burst_pieces = 1;          ///< The most pieces in one `Burst`.
  std::size_t send_depth = 64;           ///< The most bursts that may be accepted and not yet finished.
  std::size_t receive_bytes = 64 << 10;  ///< How many bytes can arrive between two calls of `receive` without a drop.
  /// Whether every piece that is sent must lie in registered memory and carry its key.
  bool needs_registration = false;
  std::size_t flows = 1;  ///< How many values of `Burst::flow` the network can tell apart.
  // Some paths drop what uses one of these two. The reliability layer finds that out, and does without.
  bool ecn = false;      ///< Whether `Burst::ecn` is heeded.
  bool offload = false;  ///< Whether a burst may leave whole, for the kernel or a device to segment.
};

/// Arriving packets that a provider has had no room for, since it was opened.
struct ProviderDrops {
  std::uint64_t by_kernel = 0;
  std::uint64_t by_adapter = 0;
};

/// A provider's name for a range of registered memory.
enum class MemoryKey : std::uint32_t {};

struct BurstPiece {
  ConstBytes bytes;
  MemoryKey key{};
};

/// Packets for one destination: the pieces joined, then segmented every `packet_bytes`, as in GSO. Only the last may be
/// shorter.
struct Burst {
  Address to;
  std::span<const BurstPiece> pieces;
  std::size_t packet_bytes = 0;
  /// The source port to send from. Flow 0 leaves from `address()`, and each other one from a port of its own, so that a
  /// network that hashes flows onto links may take it another way. Nothing is ever sent to those ports.
  std::uint8_t flow = 0;
  std::uint8_t adapter = 0;  ///< The index, in `adapters()`, of the adapter that the burst leaves by.
  bool ecn = false;          ///< Whether to send the packets as ECT(0), so that a switch may mark them (RFC 3168).
};

/// Packets from one source, back to back, each of `packet_bytes` except perhaps the last, as in GRO.
struct Arrival {
  Address from;
  Bytes bytes;
  std::size_t packet_bytes = 0;
  /// When the packets reached this machine, on the monotonic clock, if known. It tells a slow network from a busy
  /// receiver.
  std::optional<Time> at;
  /// Whether these bytes are the start of one of our own packets, which the machine of `from` has returned because no
  /// process has that address. Reporting that is optional, and only a hint.
  bool bounced = false;
  bool ecn_marked = false;   ///< Whether the packets bear ECN's "congestion experienced".
  std::uint8_t adapter = 0;  ///< The index, in `adapters()`, of the adapter that the packets came to.
  /// With `bounced`: the packet was too large for the path to `from`, whose `path_packet_bytes` has fallen. There need
  /// be no bytes.
  bool too_large = false;
};

/// A further way into and out of a provider, for large transfers. Calls on one lane never overlap, but those on
/// different lanes do, also with the provider's own. None of them may block.
class SENNIT_API DatagramLane {
 public:
  virtual ~DatagramLane() = default;

  /// As the provider's `send`, except that the bytes are not registered, and are read only during the call. Returns
  /// false if the burst should be offered again. A flow that the provider has yet to use may count as 0.
  virtual bool send(const Burst& burst) = 0;
  /// Takes one of the provider's arrivals, if there is any, and puts its bytes into `space`, which has 64 KiB.
  virtual bool receive(Bytes space, Arrival& arrival) = 0;
};

class SENNIT_API DatagramProvider {
 public:
  virtual ~DatagramProvider() = default;

  virtual Address address() const = 0;
  /// The address on each adapter, beginning with `address()`. Sennit makes a provider with several out of those with
  /// one, so yours need not.
  virtual std::vector<Address> adapters() const { return {address()}; }
  virtual ProviderLimits limits() const = 0;
  /// The largest packet that the path to `to` is known to carry, if anything is known. It may take some microseconds.
  virtual std::optional<std::size_t> path_packet_bytes(const Address& /*to*/) { return std::nullopt; }
  /// How many arriving packets have been dropped for lack of room, for statistics. It may take some microseconds.
  virtual ProviderDrops drops() const { return {}; }

  /// Accepts bursts from the front of the list and returns how many; the rest are offered again later. A burst that can
  /// never be sent is accepted and dropped. The lists are read during the call, the bytes until the burst finishes.
  virtual std::size_t send(std::span<const Burst> bursts) = 0;
  /// How many accepted bursts are not finished. They finish in order. 0 for a provider that copies in `send`.
  virtual std::size_t unfinished_sends() { return 0; }

  /// Fills arrivals from the front of the list and returns how many. Their bytes are the caller's until its next call.
  virtual std::size_t receive(std::span<Arrival> arrivals) = 0;

  /// A descriptor that is readable when `receive` has something, provided that `prepare_to_sleep` was called since the
  /// last `receive`.
  virtual int wait_descriptor() const = 0;
  /// Arms `wait_descriptor`, or returns false if something has arrived already. The bytes of earlier arrivals go back
  /// to the provider.
  virtual bool prepare_to_sleep() { return true; }

  /// Registers memory and returns its key, or nothing at the provider's limit. It is called only if
  /// `needs_registration`.
  virtual std::optional<MemoryKey> register_memory(ConstBytes /*range*/) { return MemoryKey{}; }
  /// Once this returns, the device must not touch the memory, even for a burst that is unfinished.
  virtual void deregister_memory(MemoryKey /*key*/) {}

  /// Opens a lane, which will be destroyed before the provider. Calls on a lane with the `number` 0 never overlap with
  /// the provider's own, and it stands in for those, so it should report bounces. A provider need not have lanes.
  virtual std::unique_ptr<DatagramLane> open_lane(std::size_t /*number*/) { return nullptr; }
};

/// Opens a provider for one endpoint, or throws `Error` with the cause and the remedy.
using ProviderFactory = std::function<std::unique_ptr<DatagramProvider>(const Settings&)>;

}  // namespace sennit
