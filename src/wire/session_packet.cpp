#include "wire/session_packet.hpp"

#include "wire/cursor.hpp"

namespace sennit::wire {
namespace {

// Beside the kind, in the prefix.
constexpr unsigned kHasControl = 0x10;
constexpr unsigned kRepair = 0x20;

// In a control block's first byte.
constexpr unsigned kAskMask = 0x07;
constexpr unsigned kHasEcho = 0x08;
constexpr unsigned kMoreRanges = 0x10;
constexpr unsigned kBusy = 0x20;

constexpr std::uint64_t kHeldTooLong = kMostIn<3>;

bool parse_ranges(Reader& reader, std::size_t count, Offset received, std::vector<Range>& ranges) {
  ranges.clear();
  for (Offset previous_end = received; ranges.size() < count; previous_end = ranges.back().end) {
    const Offset begin = received + reader.get<3>();
    const std::uint64_t size = reader.get<3>();
    if (begin <= previous_end || begin + size <= begin) return false;
    ranges.push_back({begin, begin + size});
  }
  return true;
}

bool parse_control(const Bearings& bearings, std::vector<Range>& storage, SessionPacket& out) {
  if (out.data.size() < Control::kFixedBytes) return false;
  Reader reader(out.data.data());
  const std::uint64_t flags = reader.get<1>();
  const std::size_t range_count = reader.get<1>();
  if (Ask(flags & kAskMask) > Ask::reset) return false;
  if (out.data.size() < Control::kFixedBytes + range_count * Control::kBytesPerRange) return false;

  Control& control = out.control;
  control.ask = Ask(flags & kAskMask);
  control.busy = (flags & kBusy) != 0;
  control.more_ranges = (flags & kMoreRanges) != 0;
  control.received = widen<kOffsetBytes>(reader.get<kOffsetBytes>(), bearings.outgoing);
  control.limit = control.received + reader.get<3>();
  const Stamp echo = widen_own_stamp(reader.get<kStampBytes>(), bearings.now);
  control.echo = (flags & kHasEcho) != 0 ? std::optional(echo) : std::nullopt;
  const std::uint64_t held = reader.get<3>();
  control.held = held != kHeldTooLong ? std::optional(static_cast<std::int64_t>(held) * kTick) : std::nullopt;
  control.reordering = std::chrono::microseconds(reader.get<2>());
  control.sent = out.header.offset + reader.get<3>();
  control.backlog = reader.get<4>();
  if (!parse_ranges(reader, range_count, control.received, storage)) return false;
  control.ranges = storage;
  out.data = out.data.subspan(control.size_bytes());
  return true;
}

}  // namespace

void write_header(std::byte* to, const Header& header) {
  Writer(to + kChecksumBytes)
      .put<8>(header.session_id)
      .put<1>(unsigned(Kind::session) | (header.has_control ? kHasControl : 0) | (header.repair ? kRepair : 0))
      .put<kOffsetBytes>(header.offset)
      .put<kStampBytes>(header.stamp);
}

void write_control(std::byte* to, const Control& control, Offset offset) {
  Writer writer(to);
  writer
      .put<1>(unsigned(control.ask) | (control.echo ? kHasEcho : 0) | (control.more_ranges ? kMoreRanges : 0) |
              (control.busy ? kBusy : 0))
      .put<1>(control.ranges.size())
      .put<kOffsetBytes>(control.received)
      .put_clamped<3>(control.limit > control.received ? control.limit - control.received : 0)
      .put<kStampBytes>(control.echo.value_or(0))
      .put_clamped<3>(control.held ? *control.held / kTick : kHeldTooLong)
      .put_clamped<2>(std::chrono::ceil<std::chrono::microseconds>(control.reordering).count())
      .put_clamped<3>(control.sent - offset)
      .put_clamped<4>(control.backlog);
  for (const Range& range : control.ranges) writer.put<3>(range.begin - control.received).put<3>(range.size());
}

bool parse(ConstBytes packet, const Bearings& bearings, std::vector<Range>& storage, SessionPacket& out) {
  if (packet.size() < Header::kBytes) return false;
  Reader reader(&packet[kChecksumBytes]);
  out.header.session_id = reader.get<8>();
  const std::uint64_t flags = reader.get<1>();
  out.header.has_control = (flags & kHasControl) != 0;
  out.header.repair = (flags & kRepair) != 0;
  out.header.offset = widen<kOffsetBytes>(reader.get<kOffsetBytes>(), bearings.incoming);
  out.header.stamp = reader.get<kStampBytes>();
  out.data = packet.subspan(Header::kBytes);
  return !out.header.has_control || parse_control(bearings, storage, out);
}

}  // namespace sennit::wire
