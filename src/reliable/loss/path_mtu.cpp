#include "reliable/loss/path_mtu.hpp"

#include "base/assert.hpp"
#include "sennit/datagram_provider.hpp"

namespace sennit::reliable {
namespace {

// When the same data is lost this often, for this long, the path's MTU is the suspect.
constexpr int kFailedRetransmissions = 8;
constexpr Duration kBlackHoleAfter = std::chrono::milliseconds(300);
// Retransmissions are counted as they leave, so this many show that one has failed.
constexpr int kLeastFailures = 2;
constexpr std::size_t kSafePacketBytes = 1200;
constexpr std::size_t kSmallestPacketBytes = ProviderLimits::least_packet_bytes;

}  // namespace

PathMtu::Verdict PathMtu::judge(int failures, Duration stuck, bool running_out, std::uint16_t agreed_bytes, Time now) {
  if (failures < failures_at_last_shrink_) failures_at_last_shrink_ = 0;
  if (agreed_bytes < packet_bytes_) {  // Another session has found the black hole first.
    packet_bytes_ = agreed_bytes;
    failures_at_last_shrink_ = failures;
  }
  const int at_this_size = failures - failures_at_last_shrink_;
  const bool vanishes =
      running_out ? at_this_size >= kLeastFailures : at_this_size >= kFailedRetransmissions && stuck >= kBlackHoleAfter;
  if (!vanishes) {
    if (now >= shrunk_until_) packet_bytes_ = agreed_bytes;
    return Verdict::keep;
  }
  if (packet_bytes_ > kSmallestPacketBytes) return Verdict::shrink;
  return running_out ? Verdict::hopeless : Verdict::keep;
}

void PathMtu::shrink(int failures, std::optional<std::size_t> known_bytes, Time now) {
  SENNIT_ASSERT(packet_bytes_ > kSmallestPacketBytes);
  const std::size_t guess = packet_bytes_ > kSafePacketBytes ? kSafePacketBytes : kSmallestPacketBytes;
  packet_bytes_ = known_bytes && *known_bytes < packet_bytes_ ? std::max(*known_bytes, kSmallestPacketBytes) : guess;
  shrunk_until_ = now + kShrunkFor;
  failures_at_last_shrink_ = failures;
}

}  // namespace sennit::reliable
