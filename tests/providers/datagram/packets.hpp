// Sending and collecting raw packets, for the tests of datagram providers.
#pragma once

#include <algorithm>
#include <array>
#include <string>
#include <thread>
#include <vector>

#include "base/clock.hpp"
#include "base/random.hpp"
#include "sennit/datagram_provider.hpp"
#include "support/descriptors.hpp"

namespace sennit::test {

inline constexpr auto kPacketPatience = std::chrono::seconds(20);

inline Settings on_loopback() {
  Settings settings;
  settings.interface = "127.0.0.1";
  settings.mtu = 1500;
  return settings;
}

inline std::string random_text(std::size_t size, std::uint64_t seed = 1) {
  Random random(seed);
  std::string text(size, ' ');
  for (char& letter : text) letter = static_cast<char>('a' + random.below(26));
  return text;
}

inline std::vector<std::string> cut(std::string_view text, std::size_t packet_bytes) {
  std::vector<std::string> packets;
  for (std::size_t at = 0; at < text.size(); at += packet_bytes) packets.emplace_back(text.substr(at, packet_bytes));
  return packets;
}

inline std::vector<std::string> packets_of(const Arrival& arrival) {
  return cut({reinterpret_cast<const char*>(arrival.bytes.data()), arrival.bytes.size()}, arrival.packet_bytes);
}

/// Sends the text as one burst, gathered from pieces of `piece_bytes`, and waits until it has finished.
inline void send_text(DatagramProvider& provider, const Address& to, std::string_view text, std::size_t packet_bytes,
                      std::size_t piece_bytes = 1 << 20) {
  const ConstBytes bytes = std::as_bytes(std::span(text));
  const MemoryKey key = provider.register_memory(bytes).value();
  std::vector<BurstPiece> pieces;
  for (std::size_t at = 0; at < bytes.size(); at += piece_bytes) {
    pieces.push_back({bytes.subspan(at, std::min(piece_bytes, bytes.size() - at)), key});
  }
  const Burst burst{to, pieces, packet_bytes};
  while (provider.send({&burst, 1}) == 0) continue;
  while (provider.unfinished_sends() > 0) std::this_thread::yield();
  provider.deregister_memory(key);
}

/// Receives, sleeping as the library would, until `enough(packets)` or for `kPacketPatience`.
template <class Enough>
std::vector<std::string> collect_until(DatagramProvider& provider, Enough enough) {
  std::vector<std::string> packets;
  std::array<Arrival, 8> arrivals;
  while (!enough(packets)) {
    const std::size_t count = provider.receive(arrivals);
    for (const Arrival& arrival : std::span(arrivals).first(count)) {
      for (std::string& packet : packets_of(arrival)) packets.push_back(std::move(packet));
    }
    if (count == 0 && provider.prepare_to_sleep() && !becomes_readable(provider.wait_descriptor(), kPacketPatience))
      break;
  }
  return packets;
}

inline std::vector<std::string> collect(DatagramProvider& provider, std::size_t count) {
  return collect_until(provider, [&](const auto& packets) { return packets.size() >= count; });
}

}  // namespace sennit::test
