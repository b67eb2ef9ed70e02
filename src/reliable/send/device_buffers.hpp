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
  /// Gives back all that the provider has registered, since it may go on to serve another epoch.
  ~DeviceBuffers();
  DeviceBuffers(const DeviceBuffers&) = delete;
  DeviceBuffers& operator=(const DeviceBuffers&) = delete;

  /// At the provider's limit the range simply stays unregistered, and is sent through staging.
  void register_memory(ConstBytes range);
  void deregister_memory(ConstBytes range);
  /// The key under which the device can read this payload in place.
  std::optional<MemoryKey> key_for(ConstBytes payload) const;

  /// The stream is done with the record. The client hears of it once the device is too.
  void retire(const SentRecord& record);
  /// Finishes what was waiting for the device.
  void settle();
  bool waiting() const { return !waiting_.empty(); }

 private:
  struct Registration {
    std::size_t size;
    MemoryKey key;
  };
  struct Waiting {
    PacketBuilder::Ticket ticket;
    std::uint64_t loan;            ///< To be released, if not 0.
    std::optional<MemoryKey> key;  ///< To be deregistered.
  };

  DatagramProvider& provider_;
  const PacketBuilder& packet_builder_;
  TransportClient& client_;
  std::multimap<const std::byte*, Registration> registered_;
  std::deque<Waiting> waiting_;
};

}  // namespace sennit::reliable
