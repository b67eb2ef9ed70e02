#include "sim/world/device.hpp"

#include <algorithm>

#include "sim/world/violation.hpp"

namespace sennit::sim {
namespace {

// A real device runs beside a caller that spins on it. Here time stands still, so spinning must finish a burst.
constexpr int kPollsThatMeanSpinning = 1000;
// A burst may be on the wire, and even acknowledged, before the device says that it has finished with it.
constexpr double kChanceOfLateReport = 0.25;

std::vector<std::byte> joined(std::span<const BurstPiece> pieces) {
  std::vector<std::byte> bytes;
  for (const BurstPiece& piece : pieces) bytes.insert(bytes.end(), piece.bytes.begin(), piece.bytes.end());
  return bytes;
}

}  // namespace

std::size_t Device::send(std::span<const Burst> bursts) {
  const std::size_t accepted = std::min(bursts.size(), limits().send_depth - ring_.size());
  for (const Burst& burst : bursts.first(accepted)) {
    check_limits(burst);
    for (const BurstPiece& piece : burst.pieces) check_registered(piece);
    ring_.push_back({burst.to,
                     {burst.pieces.begin(), burst.pieces.end()},
                     burst.packet_bytes,
                     burst.flow,
                     burst.adapter,
                     joined(burst.pieces)});
    if (ring_.size() == 1) schedule_next();
  }
  return accepted;
}

std::size_t Device::unfinished_sends() {
  polls_ = std::exchange(polled_at_, world_.now()) == world_.now() ? polls_ + 1 : 0;
  if (polls_ >= kPollsThatMeanSpinning && !ring_.empty()) fire();
  return ring_.size();
}

void Device::fire() {
  const Descriptor& oldest = ring_.front();
  if (joined(oldest.pieces) != oldest.bytes_when_accepted) {
    throw Violation("device-memory", "bytes changed while the device of {} held them", address().to_string());
  }
  for (const BurstPiece& piece : oldest.pieces) check_registered(piece);
  if (!sent_early_) emit({oldest.to, oldest.pieces, oldest.packet_bytes, oldest.flow, oldest.adapter});
  ring_.pop_front();
  schedule_next();
}

void Device::schedule_next() {
  sent_early_ = !ring_.empty() && world_.random.chance(kChanceOfLateReport);
  if (sent_early_)
    emit({ring_.front().to, ring_.front().pieces, ring_.front().packet_bytes, ring_.front().flow,
          ring_.front().adapter});
  world_.scheduler.schedule(*this, ring_.empty() ? kNever : world_.now() + world_.random.between({}, options_.latency));
}

std::optional<MemoryKey> Device::register_memory(ConstBytes range) {
  if (registered_.size() == options_.registrations) return std::nullopt;
  return registered_.emplace(MemoryKey{++keys_issued_}, range).first->first;
}

void Device::deregister_memory(MemoryKey key) { registered_.erase(key); }

void Device::check_registered(const BurstPiece& piece) const {
  if (!limits().needs_registration) return;
  const auto found = registered_.find(piece.key);
  if (found == registered_.end() || piece.bytes.data() < found->second.data() ||
      piece.bytes.data() + piece.bytes.size() > found->second.data() + found->second.size()) {
    throw Violation("device-memory", "the device of {} holds unregistered bytes", address().to_string());
  }
}

}  // namespace sennit::sim
