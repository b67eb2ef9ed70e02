// A few pages that all processes of a job on one machine share, with no daemon to own them and no file to outlive them.
//
// They are a System V segment that is marked for removal as soon as it exists. Linux lets others attach to such a
// segment for as long as anyone holds it, and frees it when the last has gone, however that happened. A process finds
// it by looking through the segments of its own user for the right size and the right name in the first word. Nobody
// waits for anybody. Processes that cannot find each other's, as in separate containers, each use their own, and lose
// only the sharing.
#pragma once

#include <cstdint>
#include <span>

#include "base/secret.hpp"
#include "sennit/address.hpp"
#include "sennit/time.hpp"

namespace sennit::fabric {

class MachineMemory {
 public:
  /// The topic of the endpoints that have the same key, IP address and peer timeout.
  static std::uint64_t topic_of(const Secret& key, const Address& own_address, Duration peer_timeout);

  /// Attaches to so many words, shared with the processes that give the same secret topic and have the same namespace
  /// and clock.
  MachineMemory(std::uint64_t topic, std::size_t words);
  ~MachineMemory();
  MachineMemory(const MachineMemory&) = delete;
  MachineMemory& operator=(const MachineMemory&) = delete;

  /// The shared words, which were all zero when the first process made them. Empty if the system gives no shared
  /// memory.
  std::span<std::uint64_t> words() const;

 private:
  std::size_t words_;
  std::uint64_t* segment_ = nullptr;
};

}  // namespace sennit::fabric
