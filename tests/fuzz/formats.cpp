// Any bytes at all, straight into each decoder. What one accepts must be written and read back unchanged.
#include "base/byte_order.hpp"
#include "harness/target.hpp"
#include "job/bootstrap/messages.hpp"
#include "wire/session_packet.hpp"

namespace sennit::fuzz {
namespace {

void read_as_packet(Input& input) {
  const wire::ExpectedNumbers expected{input.number(), input.number()};
  const ConstBytes packet = input.bytes(SIZE_MAX);
  std::vector<wire::Range> ranges, ranges_again;
  wire::SessionPacket parsed, again;
  if (!wire::parse(packet, expected, ranges, parsed) || !parsed.header.has_ack) return;
  Data written(packet.size());
  wire::write_header(written.data(), parsed.header);
  wire::write_ack(&written[wire::Header::kBytes], parsed.ack, parsed.header.offset);
  if (parsed.ack.padded_probe || parsed.ack.padded_answer)
    store(&written[wire::Header::kBytes + parsed.ack.size_bytes()],
          static_cast<std::uint16_t>(packet.size() - wire::Header::kBytes - parsed.ack.size_bytes() -
                                     wire::AckFrame::kPaddingSizeBytes - parsed.data.size()));
  require(wire::parse(written, expected, ranges_again, again) && ranges_again == ranges &&
              again.header.offset == parsed.header.offset && again.ack.cumulative_ack == parsed.ack.cumulative_ack &&
              again.data.size() == parsed.data.size(),
          "a packet reads as it was written");
  for (const wire::Range& range : ranges) {
    require(parsed.ack.cumulative_ack < range.begin && range.begin < range.end, "ranges lie beyond what was received");
  }
}

template <class Decode>
void read_as_message(ConstBytes bytes, Decode decode) {
  const auto decoded = decode(bytes);
  require(!decoded || decode(bootstrap::encode(*decoded)) == decoded, "a message reads as it was written");
}

void read_as_address(ConstBytes bytes) {
  const auto address = Address::parse({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
  require(!address || Address::parse(address->to_string()) == address, "an address reads as it was written");
}

}  // namespace

void attack(Input input) {
  // clang-format off
  switch (input.below(4)) {
    case 0:  return read_as_packet(input);
    case 1:  return read_as_message(input.bytes(SIZE_MAX), bootstrap::decode_request);
    case 2:  return read_as_message(input.bytes(SIZE_MAX), bootstrap::decode_answer);
    default: return read_as_address(input.bytes(SIZE_MAX));
  }
  // clang-format on
}

}  // namespace sennit::fuzz
