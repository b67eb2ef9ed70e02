// Trial: threads that share the bursts of one large record. See journal/lanes.md.
#pragma once

#include <functional>

#include "sennit/datagram_provider.hpp"

namespace sennit {

/// What a provider may offer beside `DatagramProvider`. Lane 0 is the caller's.
class Lanes {
 public:
  static constexpr std::size_t kMost = 4;
  static constexpr std::size_t kBurstsInTurn = 16;
  static constexpr std::size_t kLeastBytes = 256 << 10;

  virtual std::size_t lane_count() const = 0;
  /// Calls `work(0)`, and `work(lane)` on each other lane that gets a core meanwhile. Returns when all have ended.
  virtual void run_on_lanes(const std::function<void(std::size_t)>& work) = 0;
  /// Room for one burst, which only this lane uses.
  virtual Bytes staging_of(std::size_t lane) = 0;
  /// Sends or drops the packets.
  virtual void send_on_lane(std::size_t lane, const Address& to, ConstBytes packets, std::size_t packet_bytes) = 0;
  virtual bool receive_on_lane(std::size_t lane, Arrival& arrival) = 0;

  static Lanes* of(DatagramProvider& provider) {
    auto* lanes = dynamic_cast<Lanes*>(&provider);
    return lanes != nullptr && lanes->lane_count() > 1 ? lanes : nullptr;
  }

 protected:
  ~Lanes() = default;
};

}  // namespace sennit
