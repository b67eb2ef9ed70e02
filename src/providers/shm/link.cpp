#include "providers/shm/link.hpp"

#include <cstring>

#include "base/byte_order.hpp"

namespace sennit::shm {
namespace {

/// Starts each record of a frame. Then come the header, and either the payload or its offset in the outbox.
struct RecordWord {
  std::uint32_t header_size : 7;
  std::uint32_t in_outbox : 1;
  std::uint32_t payload_size : 24;
};
using OutboxOffset = std::uint32_t;

// The first three are weighed in journal/shm-rings.md.
// A payload up to this size always travels in the ring.
constexpr std::size_t kSmallPayload = 512;
// A frame takes no further record once it is this long, so that the reader can start.
constexpr std::size_t kFullFrame = 448;
// What a session that can get no block puts in its ring.
constexpr std::size_t kMaxRingPayload = kMaxFrameBody - kFullFrame - sizeof(RecordWord) - kMaxRecordHeader;
constexpr std::size_t kFramesAtOnce = 32;

}  // namespace

Link::Link(PeerIndex peer, Introduction introduction, const Context& context)
    : context_(context),
      peer_(peer),
      memory_(std::move(introduction)),
      ours_(memory_.our_side()),
      theirs_(memory_.their_side()),
      lobby_(*memory_.lobby.as<Lobby>()),
      writer_(ours_, theirs_),
      reader_(theirs_, ours_),
      account_(context.outbox, theirs_) {
  ours_.flag.store(number(peer) % Lobby::kFlags);
}

bool Link::send() {
  blocked_ = false;
  for (std::size_t frames = 0; frames < kFramesAtOnce; ++frames) {
    const bool has_room = writer_.has_room();
    std::size_t size = 0, room = 0;
    bool full = false;
    while (has_room && !full && verdict_ == Errc::ok) {
      room = payload_room();
      const std::size_t written = write_record(writer_.body() + size, room, full);
      if (written == 0) break;
      size += written;
      full |= size >= kFullFrame;
    }
    if (size != 0) writer_.publish(size);
    if (full) continue;
    blocked_ = room < kBlockBytes && context_.client.backlog(peer_).bytes != 0;
    return false;
  }
  return true;
}

// Blocks that we hold will come back, and are worth waiting for. If other sessions hold them all, they may not.
std::size_t Link::payload_room() {
  if (account_.has_room()) return kBlockBytes;
  return account_.empty() ? kMaxRingPayload : 0;
}

// Returns the bytes written, or 0 if the client has nothing. Sets `urgent` if the reader should start at once.
std::size_t Link::write_record(std::byte* at, std::size_t room, bool& urgent) {
  OutRecord record{.header = at + sizeof(RecordWord)};
  if (!context_.client.next_record(peer_, room, record)) return 0;
  const ConstBytes payload = record.payload;
  const bool in_outbox = payload.size() > kSmallPayload && room == kBlockBytes;
  store(at, RecordWord{static_cast<std::uint8_t>(record.header_size), in_outbox,
                       static_cast<std::uint32_t>(payload.size())});
  std::byte* rest = record.header + record.header_size;
  if (in_outbox) {
    store(rest, OutboxOffset{account_.place(payload, writer_.position())});
    urgent = true;
  } else if (!payload.empty()) {
    std::memcpy(rest, payload.data(), payload.size());
  }
  if (record.loan != 0) context_.client.released(record.loan);
  context_.statistics.shm_bytes_sent += record.header_size + payload.size();
  return sizeof(RecordWord) + record.header_size + (in_outbox ? sizeof(OutboxOffset) : payload.size());
}

bool Link::unblock() {
  if (!blocked_ || !writer_.reader_moved()) return false;
  if (std::exchange(asked_for_room_, false)) ours_.wants_room.store(0, std::memory_order_relaxed);
  return true;
}

void Link::ask_for_room() {
  if (std::exchange(asked_for_room_, blocked_) != blocked_) ours_.wants_room.store(blocked_, std::memory_order_relaxed);
}

void Link::receive() {
  if (has_notice()) [[unlikely]] {
    take_notice();
  }
  receive_frames(kFramesAtOnce);
}

void Link::take_notice() {
  notices_seen_ = theirs_.notices.load(std::memory_order_acquire);
  ours_.echo.store(notices_seen_, std::memory_order_relaxed);
  const auto ending = static_cast<Ending>(theirs_.ending.load(std::memory_order_acquire));
  if (ending == Ending::goodbye) receive_rest();
  if (ending != Ending::none) condemn(ending == Ending::goodbye ? Errc::peer_closed : Errc::session_reset);
}

void Link::receive_rest() { receive_frames(kRingBytes / kCacheLine); }

void Link::receive_frames(std::size_t most) {
  for (; most > 0 && verdict_ == Errc::ok; --most) {
    const std::size_t size = reader_.next_size();
    if (size == 0) return;
    if (size > kMaxFrameBody || !deliver({reader_.body(), size})) return condemn(Errc::protocol_error);
    reader_.consume(size);
  }
}

// Returns false if the frame is nonsense.
bool Link::deliver(ConstBytes frame) {
  while (!frame.empty() && verdict_ == Errc::ok) {
    if (frame.size() < sizeof(RecordWord)) return false;
    const auto word = load<RecordWord>(frame.data());
    std::atomic_signal_fence(std::memory_order_seq_cst);  // Or the compiler might check one reading and use another.
    const std::size_t header_size = word.header_size, payload_size = word.payload_size;
    const std::size_t size = sizeof word + header_size + (word.in_outbox ? sizeof(OutboxOffset) : payload_size);
    if (header_size == 0 || header_size > kMaxRecordHeader || size > frame.size()) return false;

    std::array<std::byte, kMaxRecordHeader> header;
    std::memcpy(header.data(), frame.data() + sizeof word, header_size);
    const std::byte* payload = frame.data() + sizeof word + header_size;
    if (word.in_outbox) {
      const std::size_t offset = load<OutboxOffset>(payload);
      std::atomic_signal_fence(std::memory_order_seq_cst);
      if (offset + payload_size > kOutboxBytes) return false;
      payload = memory_.outbox.as<std::byte>() + offset;
    }
    context_.statistics.shm_bytes_received += header_size + payload_size;
    context_.client.record_arrived(peer_, {header.data(), header_size}, payload_size, {payload, payload_size});
    frame = frame.subspan(size);
  }
  return true;
}

void Link::signal() {
  if (theirs_.polling.load() == 0) raise_flag(lobby_, theirs_.flag.load());
  std::uint64_t sleep = lobby_.sleep.load();
  if (sleep == 0) return;
  // Ring first: if we died between the two steps the other way round, no other peer would ring either.
  context_.ringer.ring(life());
  lobby_.sleep.compare_exchange_strong(sleep, 0);
}

void Link::notify() {
  ours_.notices.store(++notices_sent_);
  raise_flag(lobby_, theirs_.flag.load());
}

bool Link::probe(Time now) {
  probed_at_ = now;
  notify();
  return context_.ringer.ring(life());
}

std::optional<Time> Link::answered_probe() const {
  return theirs_.echo.load(std::memory_order_relaxed) == notices_sent_ ? std::optional(probed_at_) : std::nullopt;
}

void Link::end(Ending ending) {
  ours_.ending.store(static_cast<std::uint32_t>(ending));
  notify();
  signal();
}

bool Link::holds_blocks() {
  account_.settle();
  return !account_.empty() && theirs_.ending.load() == static_cast<std::uint32_t>(Ending::none) &&
         context_.ringer.exists(SocketName::doorbell(life()));
}

}  // namespace sennit::shm
