#include "providers/direct/send_engine.hpp"

#include "providers/burst_cutter.hpp"

namespace sennit::direct {
namespace {

/// The bytes that the device sends before it turns to its receives, so that acknowledgements do not wait behind a full
/// ring.
constexpr std::size_t kTurnBytes = 32 << 10;

}  // namespace

SendEngine::SendEngine(const udp::Socket& port, const KeyTable& keys, std::size_t depth)
    : keys_(keys), limits_(port.limits()), descriptors_(depth), completions_(depth), credits_(depth), sender_(port) {}

bool SendEngine::post(const Burst& burst) {
  if (credits_ == 0) return false;
  --credits_;
  SendDescriptor& descriptor = *descriptors_.vacancy();
  descriptor.to = burst.to;
  descriptor.pieces.assign(burst.pieces.begin(), burst.pieces.end());
  descriptor.packet_bytes = burst.packet_bytes;
  descriptor.flow = burst.flow;
  descriptor.ecn = burst.ecn;
  descriptors_.publish();
  return true;
}

std::optional<CompletionStatus> SendEngine::poll() {
  const CompletionStatus* completion = completions_.peek();
  if (completion == nullptr) return std::nullopt;
  const CompletionStatus status = *completion;
  completions_.pop();
  ++credits_;
  return status;
}

bool SendEngine::run() try {
  batch_.clear();
  CompletionStatus status = CompletionStatus::ok;
  for (std::size_t bytes = 0; bytes < kTurnBytes; bytes += size_bytes(batch_.back())) {
    const SendDescriptor* next = descriptors_.peek(batch_.size());
    if (next == nullptr || (status = check(*next)) != CompletionStatus::ok) break;
    batch_.push_back({next->to, next->pieces, next->packet_bytes, next->flow, 0, next->ecn});
  }
  const std::size_t sent = sender_.send(batch_);
  for (std::size_t i = 0; i < sent; ++i) complete(CompletionStatus::ok);
  const bool refused = sent == batch_.size() && status != CompletionStatus::ok;
  if (refused) complete(status);
  return sent > 0 || refused;
} catch (const std::bad_alloc&) {
  return false;  // The descriptors stay posted. Nobody could catch it on the device's thread.
}

CompletionStatus SendEngine::check(const SendDescriptor& descriptor) const {
  std::size_t bytes = 0;
  for (const BurstPiece& piece : descriptor.pieces) {
    if (const CompletionStatus status = keys_.check(piece.bytes, piece.key); status != CompletionStatus::ok)
      return status;
    bytes += piece.bytes.size();
  }
  const bool within_limits =
      descriptor.pieces.size() <= limits_.burst_pieces && descriptor.packet_bytes <= limits_.packet_bytes &&
      bytes <= std::min(descriptor.packet_bytes * limits_.burst_packets, ProviderLimits::most_burst_bytes);
  return within_limits ? CompletionStatus::ok : CompletionStatus::malformed;
}

void SendEngine::complete(CompletionStatus status) {
  descriptors_.pop();
  completions_.push(status);
}

}  // namespace sennit::direct
