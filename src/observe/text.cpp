#include <fmt/core.h>

#include <algorithm>

#include "base/naming.hpp"
#include "sennit/inspection.hpp"

namespace sennit {
namespace {

std::string in_units(std::uint64_t bytes) {
  if (bytes < 10'000) return fmt::format("{} B", bytes);
  const auto size = static_cast<double>(bytes);
  return size < 1e6 ? fmt::format("{:.0f} kB", size / 1e3) : fmt::format("{:.1f} MB", size / 1e6);
}

std::string summary_of(const Inspection& endpoint) {
  const Statistics& counts = endpoint.statistics;
  const Gauges& gauges = endpoint.gauges;
  const double repeated =
      100.0 * double(counts.retransmissions) / double(counts.packets_sent ? counts.packets_sent : 1);
  std::string text = fmt::format("  messages  {} sent, {} received\n", counts.messages_sent, counts.messages_received);
  if (counts.shm_bytes_sent + counts.shm_bytes_received != 0) {
    text += fmt::format("  shm       {} sent, {} received\n", in_units(counts.shm_bytes_sent),
                        in_units(counts.shm_bytes_received));
  }
  if (counts.packets_sent + counts.packets_received != 0) {
    text += fmt::format("  network   {} sent in {} packets, {} received in {}\n", in_units(counts.bytes_sent),
                        counts.packets_sent, in_units(counts.bytes_received), counts.packets_received);
    text += fmt::format("  loss      {} retransmissions ({:.2f}%), {} probes, {} cwnd reductions; round trip {} us\n",
                        counts.retransmissions, repeated, counts.probes, counts.cwnd_reductions, gauges.rtt_us);
  }
  counts.for_each([&](std::string_view name, const char* help, std::uint64_t count) {
    if (count != 0 && name.starts_with("dropped_")) text += fmt::format("  dropped   {} {}\n", count, help);
  });
  text += fmt::format("  memory    {} of unexpected messages and copies, {} ahead of losses\n",
                      in_units(gauges.buffer_bytes), in_units(gauges.reorder_bytes));
  return text + fmt::format("  pending   {} sends and accesses, {} receives, {} unexpected messages\n",
                            gauges.operations_pending, gauges.receives_pending, gauges.unexpected_messages);
}

std::string line_of(const InspectedOperation& operation) {
  return fmt::format("{} ({}): {} for {:.1f} s", operation.what, in_units(operation.size), operation.waits_for,
                     double(operation.age_ms) / 1e3);
}

std::string line_of(const InspectedPeer& peer) {
  std::string text = fmt::format("{}: {} retransmissions, {} probes", name_of(peer.peer, peer.address),
                                 peer.retransmissions, peer.probes);
  if (peer.rtt_us != 0) text += fmt::format(", round trip {} us", peer.rtt_us);
  if (peer.min_rtt_us != 0) text += fmt::format(", least round trip {} us", peer.min_rtt_us);
  if (peer.unacknowledged_bytes != 0) text += fmt::format(", {} unacknowledged", in_units(peer.unacknowledged_bytes));
  if (!peer.path.empty()) text += "\n      reached by " + peer.path;
  return peer.trouble.empty() ? text : text + "\n      " + peer.trouble;
}

std::string section(const char* heading, const auto& items) {
  std::string text = items.empty() ? "" : fmt::format("  {}\n", heading);
  for (auto item = items.begin(); item != items.end();) {
    const std::string line = line_of(*item);
    const auto next = std::find_if(item, items.end(), [&](const auto& other) { return line_of(other) != line; });
    text += fmt::format("    {}{}\n", line, next - item > 1 ? fmt::format(" ({} times)", next - item) : "");
    item = next;
  }
  return text;
}

}  // namespace

std::string to_text(std::span<const Inspection> endpoints) {
  std::string text;
  for (const Inspection& endpoint : endpoints) {
    text +=
        fmt::format("endpoint {} ({})\n{}{}{}", endpoint.address.to_string(), endpoint.providers, summary_of(endpoint),
                    section("waiting", endpoint.waiting), section("worst peers", endpoint.worst_peers));
  }
  return text;
}

}  // namespace sennit
