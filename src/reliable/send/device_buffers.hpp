// Memory that a device may be reading: which of the application's ranges the provider has registered, and what must
// wait for the device although the stream is done with it. A spurious retransmission, for one, can still be in the
// device's ring when its payload is acknowledged.
//
// Invariant: a payload is released and a key deregistered only after the last burst that names it has finished.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "reliable/send/packet_builder.hpp"
#include "reliable/send/send_stream.hpp"

namespace sennit::reliable {

class DeviceBuffers {
 public:
  DeviceBuffers(DatagramProvider& provider, const PacketBuilder& packet_builder, TransportClient& client)
      : provider_(provider), packet_builder_(packet_builder), client_(client) {}
  /// Deregisters all memory from the provider, which may go on to serve another epoch.
  ~DeviceBuffers();
  DeviceBuffers(const DeviceBuffers&) = delete;
  DeviceBuffers& operator=(const DeviceBuffers&) = delete;

  /// Registers a range with the provider, if it needs that. If it refuses, data in the range is copied before it is
  /// sent.
  void register_memory(ConstBytes range);
  void deregister_memory(ConstBytes range);
  /// The provider's key for the registered range that contains this payload, or nothing if none does.
  std::optional<MemoryKey> key_for(ConstBytes payload) const;

  /// Call when a record has been acknowledged or abandoned. Its payload goes back to the client once the device has
  /// finished reading it.
  void retire(const SentRecord& record);
  /// Releases the payloads and deregisters the keys that the device has finished with since the last call.
  void settle();
  bool waiting() const { return !waiting_.empty(); }

 private:
  struct Registration {
    std::size_t size;
    MemoryKey key;
  };
  struct Waiting {
    PacketBuilder::Ticket ticket;
    std::uint64_t loan;  ///< The client's handle of a payload to release when the device is done, or 0 for none.
    std::optional<MemoryKey> key;  ///< The provider's key to deregister when the device is done, if any.
  };

  DatagramProvider& provider_;
  const PacketBuilder& packet_builder_;
  TransportClient& client_;
  std::multimap<const std::byte*, Registration> registered_;
  std::deque<Waiting> waiting_;
};

}  // namespace sennit::reliable
