#include "harness/mailslot.hpp"

namespace sennit::fuzz {

class Mailslot::Lane final : public DatagramLane {
 public:
  explicit Lane(Mailslot& slot) : slot_(slot) {}

  bool send(const Burst& burst) override { return slot_.send({&burst, 1}) != 0; }

  /// Merges packets as GRO does: all have one size, but the last may be shorter.
  bool receive(Bytes space, Arrival& arrival) override {
    if (slot_.receive({&arrival, 1}) == 0) return false;
    std::byte* end = std::copy_n(arrival.bytes.data(), arrival.bytes.size(), space.data());
    Arrival next = arrival;
    for (std::size_t count = 1; count < kMostMerged && next.bytes.size() == arrival.packet_bytes; ++count) {
      if (slot_.next_size() > arrival.packet_bytes || slot_.receive({&next, 1}) == 0) break;
      end = std::copy_n(next.bytes.data(), next.bytes.size(), end);
    }
    arrival.bytes = {space.data(), end};
    return true;
  }

 private:
  static constexpr std::size_t kMostMerged = 70;  // More than an inspection has bits for.

  Mailslot& slot_;
};

std::unique_ptr<DatagramLane> Mailslot::open_lane(std::size_t /*number*/) {
  return has_lanes_ ? std::make_unique<Lane>(*this) : nullptr;
}

}  // namespace sennit::fuzz
