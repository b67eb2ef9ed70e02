#include "wire/session_packet.hpp"

#include <bit>
#include <cmath>

#include <algorithm>

#include "wire/cursor.hpp"
#include "wire/hello.hpp"

namespace sennit::wire {
namespace {

// Beside the kind, in the prefix.
constexpr unsigned kHasAck = 0x10;
constexpr unsigned kRetransmission = 0x20;
constexpr unsigned kHasHello = 0x40;
constexpr unsigned kFiller = 0x80;

// In an ACK frame's first byte.
constexpr unsigned kAckRequestMask = 0x07;
constexpr unsigned kHasEcho = 0x08;
constexpr unsigned kMoreSackBlocks = 0x10;
constexpr unsigned kPaddedProbe = 0x20;
constexpr unsigned kPaddedAnswer = 0x40;
constexpr unsigned kSpread = 0x80;

// In its second, beside the count of SACK blocks.
constexpr unsigned kHasInbox = 0x80;

constexpr std::uint64_t kAckDelayTooLong = kMostIn<3>;

bool parse_sack_blocks(Reader& reader, std::size_t count, Offset received, std::vector<Range>& ranges) {
  ranges.clear();
  for (Offset previous_end = received; ranges.size() < count; previous_end = ranges.back().end) {
    const Offset begin = received + reader.get<3>();
    const std::uint64_t size = reader.get<3>();
    if (begin <= previous_end || begin + size <= begin) return false;
    ranges.push_back({begin, begin + size});
  }
  return true;
}

bool parse_ack(const ExpectedNumbers& expected, std::vector<Range>& storage, SessionPacket& out) {
  if (out.data.size() < AckFrame::kFixedBytes) return false;
  Reader reader(out.data.data());
  const std::uint64_t flags = reader.get<1>();
  const std::size_t counts = reader.get<1>(), range_count = counts & ~kHasInbox;
  const std::size_t inbox_bytes = (counts & kHasInbox) != 0 ? InboxName::kBytes : 0;
  if (AckRequest(flags & kAckRequestMask) > AckRequest::reset) return false;
  if (out.data.size() < AckFrame::kFixedBytes + inbox_bytes + range_count * AckFrame::kBytesPerSackBlock) return false;

  AckFrame& ack = out.ack;
  ack.ack_request = AckRequest(flags & kAckRequestMask);
  ack.padded_probe = (flags & kPaddedProbe) != 0;
  ack.padded_answer = (flags & kPaddedAnswer) != 0;
  ack.spread = (flags & kSpread) != 0;
  ack.more_sack_blocks = (flags & kMoreSackBlocks) != 0;
  ack.cumulative_ack = widen<kOffsetBytes>(reader.get<kOffsetBytes>(), expected.outgoing);
  ack.limit = ack.cumulative_ack + reader.get<3>();
  const Timestamp echo = read_timestamp(reader);
  ack.echo = (flags & kHasEcho) != 0 ? std::optional(echo) : std::nullopt;
  const std::uint64_t delay = reader.get<3>();
  ack.ack_delay = delay != kAckDelayTooLong ? std::optional(static_cast<std::int64_t>(delay) * kTick) : std::nullopt;
  ack.reordering = std::chrono::microseconds(reader.get<2>());
  ack.packet_bytes = static_cast<std::uint16_t>(reader.get<2>());
  ack.sent = out.header.offset + reader.get<3>();
  ack.backlog = reader.get<4>();
  ack.crowd = std::bit_cast<Crowd>(static_cast<std::uint16_t>(reader.get<2>()));
  ack.inbox = std::bit_cast<InboxName>(static_cast<std::uint32_t>(inbox_bytes ? reader.get<InboxName::kBytes>() : 0));
  if (ack.inbox.size_bytes() != inbox_bytes || !parse_sack_blocks(reader, range_count, ack.cumulative_ack, storage))
    return false;
  ack.sack_blocks = storage;
  out.data = out.data.subspan(ack.size_bytes());
  if (!ack.padded_probe && !ack.padded_answer) return true;
  if (out.data.size() < AckFrame::kPaddingSizeBytes) return false;
  const std::size_t padding = reader.get<AckFrame::kPaddingSizeBytes>();
  out.data = out.data.subspan(AckFrame::kPaddingSizeBytes);
  if (out.data.size() < padding) return false;
  out.data = out.data.subspan(padding);
  return true;
}

unsigned flags_of(const Header& header) {
  return unsigned(Kind::session) | (header.has_ack ? kHasAck : 0) | (header.retransmission ? kRetransmission : 0) |
         (header.has_hello ? kHasHello : 0) | (header.is_filler ? kFiller : 0);
}

unsigned flags_of(const AckFrame& ack) {
  return unsigned(ack.ack_request) | (ack.echo ? kHasEcho : 0) | (ack.more_sack_blocks ? kMoreSackBlocks : 0) |
         (ack.padded_probe ? kPaddedProbe : 0) | (ack.padded_answer ? kPaddedAnswer : 0) | (ack.spread ? kSpread : 0);
}

}  // namespace

std::uint8_t Crowd::root_of(std::size_t count) {
  return static_cast<std::uint8_t>(std::min(std::ceil(std::sqrt(static_cast<double>(count))), double{kMostIn<1>}));
}

void write_header(std::byte* to, const Header& header) {
  Writer(to + kChecksumBytes)
      .put<8>(header.session_id)
      .put<1>(flags_of(header))
      .put<kOffsetBytes>(header.offset)
      .put<kTimestampBytes>(header.timestamp);
}

void write_ack(std::byte* to, const AckFrame& ack, Offset offset) {
  Writer writer(to);
  writer.put<1>(flags_of(ack))
      .put<1>(ack.sack_blocks.size() | (ack.inbox ? kHasInbox : 0))
      .put<kOffsetBytes>(ack.cumulative_ack)
      .put_clamped<3>(ack.limit > ack.cumulative_ack ? ack.limit - ack.cumulative_ack : 0)
      .put<kTimestampBytes>(ack.echo.value_or(0))
      .put_clamped<3>(ack.ack_delay ? *ack.ack_delay / kTick : kAckDelayTooLong)
      .put_clamped<2>(std::chrono::ceil<std::chrono::microseconds>(ack.reordering).count())
      .put<2>(ack.packet_bytes)
      .put_clamped<3>(ack.sent - offset)
      .put_clamped<4>(ack.backlog)
      .put<2>(std::bit_cast<std::uint16_t>(ack.crowd));
  if (ack.inbox) writer.put<InboxName::kBytes>(std::bit_cast<std::uint32_t>(ack.inbox));
  for (const Range& range : ack.sack_blocks) writer.put<3>(range.begin - ack.cumulative_ack).put<3>(range.size());
}

bool may_be_whole_turn(ConstBytes packet) {
  return packet.size() >= Header::kBytes + AckFrame::kFixedBytes &&
         Reader(&packet[kPrefixBytes - 1]).get<1>() == (unsigned(Kind::session) | kHasAck);
}

bool is_whole_turn(const SessionPacket& packet) {
  const AckFrame& ack = packet.ack;
  return flags_of(ack) == kHasEcho && ack.sack_blocks.empty() && ack.backlog == 0 &&
         ack.sent == packet.header.offset + packet.data.size();
}

ConstBytes detach_hello(Bytes& packet) {
  if ((Reader(&packet[kPrefixBytes - 1]).get<1>() & kHasHello) == 0) return {};
  if (packet.size() < Header::kBytes + Hello::kBytes) return {};
  const ConstBytes hello = packet.last(Hello::kBytes);
  packet = packet.first(packet.size() - Hello::kBytes);
  return hello;
}

Header read_header(ConstBytes packet, Offset incoming) {
  Header header;
  Reader reader(&packet[kChecksumBytes]);
  header.session_id = reader.get<8>();
  const std::uint64_t flags = reader.get<1>();
  header.has_ack = (flags & kHasAck) != 0;
  header.retransmission = (flags & kRetransmission) != 0;
  header.has_hello = (flags & kHasHello) != 0;
  header.is_filler = (flags & kFiller) != 0;
  header.offset = widen<kOffsetBytes>(reader.get<kOffsetBytes>(), incoming);
  header.timestamp = read_timestamp(reader);
  return header;
}

bool parse(ConstBytes packet, const ExpectedNumbers& expected, std::vector<Range>& storage, SessionPacket& out) {
  if (packet.size() < Header::kBytes) return false;
  out.header = read_header(packet, expected.incoming);
  out.data = packet.subspan(Header::kBytes);
  return !out.header.has_ack || parse_ack(expected, storage, out);
}

}  // namespace sennit::wire
