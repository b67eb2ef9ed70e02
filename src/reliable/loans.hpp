// The application's memory while a device may be reading it: which ranges the provider has registered, and which
// payloads are acknowledged but still in the device's rings, as a needless repair can be.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "reliable/outbox.hpp"
#include "reliable/send_stream.hpp"

namespace sennit::reliable {

class Loans {
 public:
  Loans(DatagramProvider& provider, const Outbox& outbox, TransportClient& client)
      : provider_(provider), outbox_(outbox), client_(client) {}
  ~Loans();
  Loans(const Loans&) = delete;
  Loans& operator=(const Loans&) = delete;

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
    Outbox::Ticket ticket;
    std::uint64_t loan;            ///< To be released, if not 0.
    std::optional<MemoryKey> key;  ///< To be deregistered.
  };

  DatagramProvider& provider_;
  const Outbox& outbox_;
  TransportClient& client_;
  std::multimap<const std::byte*, Registration> registered_;
  std::deque<Waiting> waiting_;
};

}  // namespace sennit::reliable
