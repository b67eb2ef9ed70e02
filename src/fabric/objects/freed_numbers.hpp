// A result is given its peer's number when its operation ends, and may lie unread while `remove` or `replace` gives
// that number to another peer. So it is kept together with its origin, and named anew when it is handed out.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>

#include "transport/peer_table.hpp"

namespace sennit::fabric {

class AddressVectorState;

/// Stands for one address of one vector for good.
struct ResultOrigin {
  std::uint32_t vector = 0;  ///< From `FreedNumbers::next_vector`, or 0 if the result names no peer.
  PeerIndex index{};
};

/// The address vectors of a domain that have taken a number from an address. `add` and `rename` need its lock.
class FreedNumbers {
 public:
  std::uint32_t next_vector() { return ++vectors_made_; }
  /// Call before the vector frees a number.
  void add(const std::shared_ptr<AddressVectorState>& vector);
  bool any() const { return any_.load(std::memory_order_relaxed); }
  /// If the origin's address has ever lost its number, gives the address, and its present number or `kUnlistedPeer`.
  void rename(ResultOrigin origin, Peer& peer, Address& address) const;

 private:
  std::map<std::uint32_t, std::weak_ptr<AddressVectorState>> vectors_;
  std::atomic<std::uint32_t> vectors_made_ = 0;
  std::atomic<bool> any_ = false;
};

}  // namespace sennit::fabric
