#include "providers/shm/record_reader.hpp"

#include <cstring>

#include "base/byte_order.hpp"
#include "base/clock.hpp"
#include "base/copy_once.hpp"

namespace sennit::shm {
namespace {

// A slice is short, so that its delivery ACKs set the sender going while we work on the next. Each record counts for
// this much besides its payload.
constexpr std::size_t kSliceBytes = 64 << 10, kRecordWeight = kSliceBytes / 16;
constexpr std::size_t kStagingBytes = 8 << 10;

// Without the fence the compiler might check one reading of the peer's memory and use another.
template <class T>
T load_once(const std::byte* from) {
  const T value = load<T>(from);
  std::atomic_signal_fence(std::memory_order_seq_cst);
  return value;
}

using Header = std::array<std::byte, kMaxRecordHeader>;

// The ring has a line of slack for what is copied beyond the header.
ConstBytes copied_header(ConstBytes record, RecordWord word, Header& copy) {
  copy_header(copy.data(), record.data() + sizeof word, word.header_size());
  return {copy.data(), word.header_size()};
}

}  // namespace

RecordReader::RecordReader(PeerIndex peer, TransportClient& client, Statistics& statistics,
                           const HandshakeResult& memory, UnconfirmedPushes& our_pushes)
    : peer_(peer),
      client_(client),
      statistics_(statistics),
      memory_(memory),
      ring_(*memory.session_memory.as<SessionMemory>(), memory.theirs, memory.ours),
      pushes_read_(memory.our_side()),
      our_pushes_(our_pushes) {
  for (std::size_t size_class = 0; size_class < kSizeClasses; ++size_class) {
    selectors_[size_class] = ProtocolSelector(size_class == kLargestSizeClass);
  }
  if (memory.peer_memory) ask_for_protocols();
}

void RecordReader::ask_for_protocols() {
  std::uint32_t classes = 0;
  for (std::size_t at = 0; at < kSizeClasses; ++at) classes |= std::uint32_t{selectors_[at].single_copy()} << at;
  update(memory_.our_side().single_copy_classes, copies_wanted_ == 0 ? classes : 0);
}

void RecordReader::receive(Errc& close_reason) {
  if (unread_.size != 0) [[unlikely]] {
    if (!take_copy(close_reason)) return;
    ring_.consume(stalled_frame_size_);
  }
  RingReader::Unwrapped spare;
  bool any_pushed = false, ends_with_push = false;
  for (std::size_t bytes = 0; bytes < kSliceBytes && close_reason == Errc::ok;) {
    const std::size_t size = ring_.next_size();
    if (size == 0) break;
    if (size == kChangeOfRing) [[unlikely]] {
      if (std::exchange(ends_with_push, false)) ring_.consume_passed();
      ring_.change_ring();
      bytes += kRecordWeight;
      continue;
    }
    const ConstBytes frame = ring_.body(size, spare);
    const auto word = frame.size() < sizeof(PushedFields) ? PushedWord() : load_once<PushedWord>(frame.data());
    if (word.is_valid()) {
      const Reception reception = deliver_pushed(frame, word, close_reason);
      pushes_read_.add(reception == Reception::deferred);
      ring_.pass(size);
      any_pushed = ends_with_push = true;
      bytes += kRecordWeight + word.payload_size();
      // The next line is being written, or was last, so a look at it would hold up this message's completion.
      if (reception == Reception::placed_last) break;
      continue;
    }
    if (frame.empty() || (!our_pushes_.empty() && !our_pushes_.look())) {
      close_reason = Errc::protocol_error;
      break;
    }
    bytes += deliver(frame, close_reason);
    if (unread_.size != 0) [[unlikely]] {
      stalled_frame_size_ = size;
      break;
    }
    ring_.consume(size);
    ends_with_push = false;
  }
  // Once for all, since the sender may be polling this line.
  if (ends_with_push) ring_.consume_passed();
  if (any_pushed) pushes_read_.publish();
}

bool RecordReader::receive_lines(Errc& close_reason) {
  std::size_t bytes = 0;
  for (bool goes_on = unread_.size == 0; goes_on && close_reason == Errc::ok;) {
    const std::size_t size = ring_.next_size() - sizeof(PushedFields);
    if (size > kPushedInOneLine) break;
    const std::byte* body = ring_.first_line();
    const auto word = load_once<PushedWord>(body);
    ConstBytes payload(body + sizeof(PushedFields), size);
    if (!word.is_inline_with(size)) {
      if (!word.is_valid() || !word.bounced() || size != sizeof(Reference)) break;
      payload = bounced_payload(body, word);
      if (payload.data() == nullptr) break;
    }
    const bool is_early =
        bytes == 0 && our_pushes_.ends_exchange(load_once<std::uint32_t>(body + offsetof(PushedFields, pushes_read)));
    if (!take_count(body, word, close_reason)) break;
    if (is_early && our_pushes_.empty()) return true;  // The next poll takes it.
    const Reception reception = hand_over(body, word, payload);
    pushes_read_.add(reception == Reception::deferred);
    ring_.pass(kCacheLine - kFrameWordBytes);
    bytes += kRecordWeight + payload.size();
    goes_on = bytes < kSliceBytes && reception != Reception::placed_last;
  }
  if (bytes == 0) return false;
  ring_.consume_passed();
  pushes_read_.publish();
  return true;
}

inline ConstBytes RecordReader::bounced_payload(const std::byte* body, PushedWord word) const {
  const std::size_t offset = load_once<BounceReference>(body + sizeof(PushedFields)).offset;
  if (offset + word.payload_size() > kBouncePoolBytes) return {};
  return {memory_.bounce_pool.as<std::byte>() + offset, word.payload_size()};
}

inline bool RecordReader::take_count(const std::byte* body, PushedWord word, Errc& close_reason) {
  if (our_pushes_.take({load_once<std::uint32_t>(body + offsetof(PushedFields, pushes_read)), word.latest_deferred()}))
      [[likely]] {
    return true;
  }
  close_reason = Errc::protocol_error;
  return false;
}

inline Reception RecordReader::hand_over(const std::byte* body, PushedWord word, ConstBytes payload) {
  statistics_.shm_bytes_received += sizeof(PushedFields) + payload.size();
  return client_.message_arrived(peer_,
                                 {load<std::uint64_t>(body + offsetof(PushedFields, tag)),
                                  load<std::uint64_t>(body + offsetof(PushedFields, data)),
                                  load<std::uint32_t>(body + offsetof(PushedFields, id)), word.flags(), payload});
}

inline Reception RecordReader::deliver_pushed(ConstBytes frame, PushedWord word, Errc& close_reason) {
  const std::size_t end = sizeof(PushedFields) + (word.bounced() ? sizeof(Reference) : word.payload_size());
  ConstBytes payload;
  if (end <= frame.size())
    payload = word.bounced() ? bounced_payload(frame.data(), word) : frame.first(end).subspan(sizeof(PushedFields));
  if (payload.data() == nullptr) [[unlikely]] {
    close_reason = Errc::protocol_error;
    return Reception::deferred;
  }
  if (!take_count(frame.data(), word, close_reason)) return Reception::deferred;
  if (end != frame.size() && !deliver_prelude(frame.subspan(end), close_reason)) return Reception::deferred;
  return hand_over(frame.data(), word, payload);
}

bool RecordReader::deliver_prelude(ConstBytes prelude, Errc& close_reason) {
  if (prelude.size() > kMaxRecordHeader) close_reason = Errc::protocol_error;
  if (close_reason != Errc::ok) return false;
  Header copy;
  copy_header(copy.data(), prelude.data(), prelude.size());
  client_.record_arrived(peer_, {copy.data(), prelude.size()}, 0, {});
  statistics_.shm_bytes_received += prelude.size();
  return close_reason == Errc::ok;
}

[[gnu::flatten]] std::size_t RecordReader::deliver(ConstBytes frame, Errc& close_reason) {
  std::size_t bytes = 0;
  Header copy;
  while (!frame.empty() && close_reason == Errc::ok) {
    const auto word = frame.size() < sizeof(RecordWord) ? RecordWord() : load_once<RecordWord>(frame.data());
    if (word.is_only_header() && word.header_size() + sizeof word <= frame.size()) [[likely]] {
      client_.record_arrived(peer_, copied_header(frame, word, copy), 0, {});
      statistics_.shm_bytes_received += word.header_size();
      bytes += kRecordWeight;
      frame = frame.subspan(sizeof word + word.header_size());
      continue;
    }
    const std::size_t record_size = word.size();
    if (word.header_size() == 0 || word.header_size() > kMaxRecordHeader || record_size > frame.size()) [[unlikely]] {
      close_reason = Errc::protocol_error;
      break;
    }
    const ConstBytes header = copied_header(frame, word, copy);
    const std::byte* rest = frame.data() + sizeof word + header.size();
    const std::size_t size = word.payload_size();
    if (word.place() == Place::ring) [[likely]] {
      client_.record_arrived(peer_, header, size, {rest, size});
    } else {
      deliver_distant(header, word, load_once<Reference>(rest), close_reason);
      // Nothing may overtake a payload that is still to come. An honest sender ends the frame with it.
      if (unread_.size != 0 && record_size != frame.size() && close_reason == Errc::ok)
        close_reason = Errc::protocol_error;
    }
    statistics_.shm_bytes_received += header.size() + size;
    bytes += size + kRecordWeight;
    frame = frame.subspan(record_size);
  }
  return bytes;
}

void RecordReader::deliver_distant(ConstBytes header, RecordWord word, Reference reference, Errc& close_reason) {
  const std::size_t size = word.payload_size();
  const bool timed = size >= kLeastSingleCopy && memory_.peer_memory;
  const Time start = timed ? now() : Time{};
  const auto bounced = std::bit_cast<BounceReference>(reference);
  if (word.place() == Place::bounce_pool && bounced.offset + size <= kBouncePoolBytes) {
    client_.record_arrived(peer_, header, size, {memory_.bounce_pool.as<std::byte>() + bounced.offset, size});
  } else if (word.place() == Place::sender && memory_.peer_memory) {
    client_.record_arrived(peer_, header, size, {});
    unread_ = {reference, size};
    read_from_sender(close_reason);
  } else {
    close_reason = Errc::protocol_error;
  }
  if (!timed) return;
  const bool single_copy = word.place() == Place::sender;
  const Duration ours = now() - start, theirs(single_copy ? 0 : bounced.copy_ns);
  selectors_[size_class_of(size)].observe(single_copy, size, sender_busy_ ? ours + theirs : std::max(ours, theirs));
  ask_for_protocols();
}

void RecordReader::read_from_sender(Errc& close_reason) {
  while (unread_.size != 0 && close_reason == Errc::ok) {
    const Landing landing = client_.landing(peer_);
    const bool staged = landing.data != nullptr && !landing.scratch;
    const std::size_t piece = std::min({unread_.size, landing.size, staged ? kStagingBytes : unread_.size});
    std::array<std::byte, kStagingBytes> staging;
    const bool read =
        landing.data == nullptr || read_piece({staged ? staging.data() : landing.data, piece}, close_reason);
    if (close_reason != Errc::ok) return;
    if (!read) return ask_for_copy();
    if (staged) copy_once(landing.data, staging.data(), piece);
    client_.landed(peer_, piece);
    statistics_.shm_single_copy_bytes += piece;
    unread_ = {unread_.address + piece, unread_.size - piece};
  }
}

// We may have been paused for any time in mid-copy. The sender ends the session before it lets go of the buffer, so
// the bytes are good exactly if the session is still open after the copy.
bool RecordReader::read_piece(Bytes into, Errc& close_reason) const {
  const bool read = memory_.peer_memory->read(unread_.address, into);
  std::atomic_thread_fence(std::memory_order_acquire);
  const Ending ending = memory_.their_side().ending.load(std::memory_order_relaxed);
  if (ending != Ending::none) close_reason = reason_for(ending);
  return read && memory_.their_side().memory_in_doubt.load(std::memory_order_relaxed) == 0;
}

// If the read failed because the sender has died, no copy comes, and a keepalive finds that out.
void RecordReader::ask_for_copy() {
  Side& ours = memory_.our_side();
  ours.wanted_address.store(unread_.address, std::memory_order_relaxed);
  ours.wanted_size.store(std::min(unread_.size, sizeof(Spill)), std::memory_order_relaxed);
  ours.copies_wanted.store(++copies_wanted_, std::memory_order_release);
  copy_requested_ = true;
}

bool RecordReader::take_copy(const Errc& close_reason) {
  if (memory_.their_side().copies_made.load(std::memory_order_acquire) != copies_wanted_) return false;
  if (memory_.their_side().copy_lost.load(std::memory_order_relaxed) != 0) {
    client_.payload_lost(peer_);
    unread_ = {};
    return true;
  }
  ConstBytes copy = ConstBytes(memory_.their_spill()).first(std::min(unread_.size, sizeof(Spill)));
  while (!copy.empty() && close_reason == Errc::ok) {
    const Landing landing = client_.landing(peer_);
    const std::size_t piece = std::min(copy.size(), landing.size);
    if (landing.data != nullptr) copy_once(landing.data, copy.data(), piece);
    client_.landed(peer_, piece);
    copy = copy.subspan(piece);
    unread_ = {unread_.address + piece, unread_.size - piece};
  }
  if (unread_.size != 0 && close_reason == Errc::ok) ask_for_copy();
  return unread_.size == 0;
}

}  // namespace sennit::shm
