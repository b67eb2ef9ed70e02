#pragma once

#include <algorithm>

#include "sennit/datagram_provider.hpp"

namespace sennit {

inline std::size_t size_bytes(const Burst& burst) {
  std::size_t total = 0;
  for (const BurstPiece& piece : burst.pieces) total += piece.bytes.size();
  return total;
}

/// The most packets of this size that one burst may have.
inline std::size_t packets_in_burst(const ProviderLimits& limits, std::size_t packet_bytes) {
  return std::min(limits.burst_packets, ProviderLimits::most_burst_bytes / packet_bytes);
}

/// Walks a burst packet by packet, for those who cannot hand it on whole.
class BurstCutter {
 public:
  explicit BurstCutter(const Burst& burst) : pieces_(burst.pieces), packet_bytes_(burst.packet_bytes) { skip_spent(); }

  bool done() const { return pieces_.empty() || packet_bytes_ == 0; }

  /// Calls `visit(BurstPiece)` for each part of the next packet.
  template <class Visit>
  void next_packet(Visit visit) {
    for (std::size_t missing = packet_bytes_; missing > 0 && !done(); skip_spent()) {
      const BurstPiece& piece = pieces_.front();
      const std::size_t size = std::min(missing, piece.bytes.size() - offset_);
      visit(BurstPiece{piece.bytes.subspan(offset_, size), piece.key});
      offset_ += size;
      missing -= size;
    }
  }

 private:
  void skip_spent() {
    for (; !pieces_.empty() && offset_ == pieces_.front().bytes.size(); offset_ = 0) pieces_ = pieces_.subspan(1);
  }

  std::span<const BurstPiece> pieces_;
  std::size_t packet_bytes_;
  std::size_t offset_ = 0;  ///< How many bytes of the first remaining piece have been visited.
};

}  // namespace sennit
