#include "wire/hello.hpp"

#include <algorithm>
#include <bit>

#include "base/milestones.hpp"
#include "wire/cursor.hpp"
#include "wire/envelope.hpp"

namespace sennit::wire {
namespace {

constexpr std::size_t kEpochBytes = 4, kHelloSignatureBytes = 16;
constexpr std::size_t kHelloSignedEnd = Hello::kBytes - kHelloSignatureBytes;
constexpr std::size_t kPaddedInEnvelope = Hello::kPaddedBytes - Envelope::kBytes;
constexpr unsigned kEncrypted = 0x10;  // Beside the kind.
constexpr unsigned kNothingTaken = 0x20;
constexpr unsigned kPadded = 0x40;
constexpr unsigned kIntroduction = 0x80;

// The field of the echoed timestamp may instead hold this flag, a milestone's id, and the time since in coarse ticks.
constexpr std::uint64_t kHasMilestone = std::uint64_t{1} << (8 * kTimestampBytes - 1);
constexpr int kCoarseBits = 8 * kTimestampBytes - 1 - Milestone::kIdBits;
constexpr std::uint64_t kMostCoarseTicks = (1 << kCoarseBits) - 1, kTicksInCoarse = 4096;

std::uint64_t echo_field(const Hello& hello) {
  if (!hello.introduction || hello.milestone == 0) return hello.echo_timestamp;
  return kHasMilestone | std::uint64_t{hello.milestone} << kCoarseBits |
         std::min(hello.echo_timestamp / kTicksInCoarse, kMostCoarseTicks);
}

void read_echo_field(Reader& reader, Hello& hello) {
  const std::uint64_t field = Reader(reader).get<kTimestampBytes>();
  hello.echo_timestamp = read_timestamp(reader);
  if (!hello.introduction || (field & kHasMilestone) == 0) return;
  hello.milestone = static_cast<std::uint32_t>((field & ~kHasMilestone) >> kCoarseBits);
  hello.echo_timestamp = (field & kMostCoarseTicks) * kTicksInCoarse;
}

bool is_padded(ConstBytes packet) { return packet.size() == Hello::kPaddedBytes || packet.size() == kPaddedInEnvelope; }

// The version is part of what is signed, so a hello of another version is refused.
Digest signature_of_hello(ConstBytes packet, const Secret& job_key) {
  return job_key.sign("sennit hello",
                      {bytes_of(kWireVersion), packet.subspan(kChecksumBytes, kHelloSignedEnd - kChecksumBytes)});
}

}  // namespace

Address shortened(Address address) {
  constexpr std::uint64_t kOddMultiplier = 0x9e3779b97f4a7c15;
  Reader halves(std::as_bytes(std::span(address.ip)).data());
  const std::uint64_t first = halves.get<8>() * kOddMultiplier;
  const std::uint64_t folded = (halves.get<8>() ^ first ^ first >> 32) * kOddMultiplier;
  return {.ip = {}, .port = static_cast<std::uint16_t>(address.port ^ folded >> 48)};
}

std::vector<std::byte> sign(const Hello& hello, const Secret& job_key, bool in_envelope) {
  std::vector<std::byte> packet(hello.padded ? (in_envelope ? kPaddedInEnvelope : Hello::kPaddedBytes) : Hello::kBytes);
  Writer(&packet[kChecksumBytes])
      .put<8>(hello.nonce)
      .put<1>(unsigned(hello.dismissal ? Kind::dismissal : Kind::hello) | (hello.encrypted ? kEncrypted : 0) |
              (hello.nothing_taken ? kNothingTaken : 0) | (hello.padded ? kPadded : 0) |
              (hello.introduction ? kIntroduction : 0))
      .put<8>(hello.echo)
      .put<8>(hello.next_nonce)
      .put<8>(hello.incarnation)
      .put<kTimestampBytes>(hello.timestamp)
      .put<kTimestampBytes>(echo_field(hello))
      .put(hello.from)
      .put<8>(hello.seat)
      .put<2>(shortened(hello.to).port)
      .put<4>(std::bit_cast<std::uint32_t>(hello.age))
      .put<2>(hello.packet_bytes)
      .put<kEpochBytes>(hello.epoch);
  std::copy_n(signature_of_hello(packet, job_key).begin(), kHelloSignatureBytes, &packet[kHelloSignedEnd]);
  add_checksum(packet);
  return packet;
}

std::optional<Hello> verify(ConstBytes packet, const Secret& job_key) {
  const bool padded = is_padded(packet);
  if (packet.size() != Hello::kBytes && !padded) return std::nullopt;
  const Digest expected = signature_of_hello(packet, job_key);
  if (!same_signature(packet.subspan(kHelloSignedEnd, kHelloSignatureBytes),
                      std::span(expected).first(kHelloSignatureBytes)))
    return std::nullopt;

  Reader reader(&packet[kChecksumBytes]);
  Hello hello;
  hello.nonce = reader.get<8>();
  const auto flags = reader.get<1>();
  hello.dismissal = kind_of(packet) == Kind::dismissal;
  hello.encrypted = (flags & kEncrypted) != 0;
  hello.nothing_taken = (flags & kNothingTaken) != 0;
  hello.introduction = (flags & kIntroduction) != 0;
  hello.padded = (flags & kPadded) != 0;
  if (hello.padded != padded) return std::nullopt;
  hello.echo = reader.get<8>();
  hello.next_nonce = reader.get<8>();
  hello.incarnation = reader.get<8>();
  hello.timestamp = read_timestamp(reader);
  read_echo_field(reader, hello);
  hello.from = reader.get_address();
  hello.seat = reader.get<8>();
  hello.to = {.ip = {}, .port = static_cast<std::uint16_t>(reader.get<2>())};
  hello.age = std::bit_cast<EndpointAge>(static_cast<std::uint32_t>(reader.get<4>()));
  hello.packet_bytes = static_cast<std::uint16_t>(reader.get<2>());
  hello.epoch = static_cast<std::uint32_t>(reader.get<kEpochBytes>());
  return hello;
}

std::optional<std::uint32_t> claimed_epoch(ConstBytes packet) {
  if (packet.size() != Hello::kBytes && !is_padded(packet)) return std::nullopt;
  return static_cast<std::uint32_t>(Reader(&packet[kHelloSignedEnd - kEpochBytes]).get<kEpochBytes>());
}

}  // namespace sennit::wire
