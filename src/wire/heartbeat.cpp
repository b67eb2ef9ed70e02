#include "wire/heartbeat.hpp"

#include <algorithm>

#include "base/assert.hpp"
#include "wire/cursor.hpp"

namespace sennit::wire {
namespace {

constexpr std::size_t kHeartbeatSignatureBytes = 16;
constexpr std::size_t kHeartbeatHeaderBytes =
    Heartbeat::kFixedBytes - kHeartbeatSignatureBytes;  // Its last byte counts the processes.
constexpr int kHeartbeatPurposeShift = 4;               // Beside the kind.
constexpr unsigned kBehind = 0x80;                      // Beside an age.

std::size_t signed_end(std::size_t processes) {
  return kHeartbeatHeaderBytes + processes * Heartbeat::kBytesPerProcess;
}

Digest signature_of_heartbeat(ConstBytes packet, std::size_t end, const Address& to, const Secret& job_key) {
  return job_key.sign("sennit heartbeat", {bytes_of(kWireVersion), bytes_of(to.ip), bytes_of(to.port),
                                           packet.subspan(kChecksumBytes, end - kChecksumBytes)});
}

}  // namespace

std::vector<std::byte> sign(const Heartbeat& heartbeat, const Address& to, const Secret& job_key,
                            std::size_t least_bytes) {
  SENNIT_ASSERT(heartbeat.processes.size() <= Heartbeat::kMostProcesses);
  const std::size_t end = signed_end(heartbeat.processes.size());
  std::vector<std::byte> packet(std::max(end + kHeartbeatSignatureBytes, least_bytes));
  Writer writer(&packet[kChecksumBytes]);
  writer.put<8>(heartbeat.machine)
      .put<1>(unsigned(Kind::heartbeat) | unsigned(heartbeat.purpose) << kHeartbeatPurposeShift)
      .put(heartbeat.from)
      .put<Heartbeat::kStampBytes>(heartbeat.stamp)
      .put<Heartbeat::kStampBytes>(heartbeat.echo)
      .put<4>(heartbeat.held_ms)
      .put<2>(heartbeat.machines)
      .put_clamped<3>(heartbeat.age_unit_ms)
      .put<1>(heartbeat.processes.size());
  for (const Heartbeat::Process& process : heartbeat.processes) {
    const unsigned flags = process.behind ? kBehind : 0;
    writer.put<2>(process.port).put<2>(process.incarnation).put<1>(process.age | flags);
  }
  std::copy_n(signature_of_heartbeat(packet, end, to, job_key).begin(), kHeartbeatSignatureBytes, &packet[end]);
  add_checksum(packet);
  return packet;
}

std::optional<Heartbeat> verify_heartbeat(ConstBytes packet, const Address& to, const Secret& job_key) {
  if (packet.size() < Heartbeat::kFixedBytes || !checksum_holds(packet)) return std::nullopt;
  const std::size_t end = signed_end(std::to_integer<std::size_t>(packet[kHeartbeatHeaderBytes - 1]));
  if (packet.size() < end + kHeartbeatSignatureBytes) return std::nullopt;
  const Digest expected = signature_of_heartbeat(packet, end, to, job_key);
  if (!same_signature(packet.subspan(end, kHeartbeatSignatureBytes),
                      std::span(expected).first(kHeartbeatSignatureBytes)))
    return std::nullopt;

  Reader reader(&packet[kChecksumBytes]);
  Heartbeat heartbeat;
  heartbeat.machine = reader.get<8>();
  const std::uint64_t purpose = reader.get<1>() >> kHeartbeatPurposeShift;
  if (purpose > unsigned(Heartbeat::Purpose::wake)) return std::nullopt;
  heartbeat.purpose = Heartbeat::Purpose(purpose);
  heartbeat.from = reader.get_address();
  heartbeat.stamp = reader.get<Heartbeat::kStampBytes>();
  heartbeat.echo = reader.get<Heartbeat::kStampBytes>();
  heartbeat.held_ms = static_cast<std::uint32_t>(reader.get<4>());
  heartbeat.machines = static_cast<std::uint16_t>(reader.get<2>());
  heartbeat.age_unit_ms = static_cast<std::uint32_t>(reader.get<3>());
  heartbeat.processes.resize(reader.get<1>());
  for (Heartbeat::Process& process : heartbeat.processes) {
    process.port = static_cast<std::uint16_t>(reader.get<2>());
    process.incarnation = static_cast<std::uint16_t>(reader.get<2>());
    const std::uint64_t age_and_flags = reader.get<1>();
    process.behind = age_and_flags >= kBehind;
    process.age = static_cast<std::uint8_t>(age_and_flags & ~kBehind);
  }
  return heartbeat;
}

}  // namespace sennit::wire
