#include "providers/shm/record_writer.hpp"

#include <cstring>
#include <limits>

#include "base/assert.hpp"
#include "base/byte_order.hpp"
#include "base/clock.hpp"
#include "base/copy_few.hpp"
#include "providers/shm/protocol_selector.hpp"

namespace sennit::shm {
namespace {

// These are weighed in journal/shm-rings.md and journal/shm-large-payloads.md.
// A payload up to this size always travels in the ring.
constexpr std::size_t kSmallPayload = 512;
// A frame takes no further record once it is this long, so that the reader can start.
constexpr std::size_t kFullFrame = 448;
// What a session that can get no block puts in its ring.
constexpr std::size_t kMaxRingPayload = kMaxFrameBody - kFullFrame - sizeof(RecordWord) - kMaxRecordHeader;
// Then other sessions get their turn.
constexpr std::size_t kFramesAtOnce = 32;
// A single copy of this much would keep the reader from its other peers for about 0.1 ms.
constexpr std::size_t kMaxSingleCopy = 1 << 20;
static_assert(kMaxSingleCopy <= RecordWord::kMaxPayload);
static_assert(kLeastStreamed <= kLeastSingleCopy, "the reader needs the time of every copy that it could have saved");
static_assert(kLeastSingleCopy <= PushedWord::kMaxPayload);

// Field by field, since a copy of the whole would have to wait for the stores that made it.
void write_pushed_fields(std::byte* body, const PushedMessage& message, bool bounced, CountInFrame count) {
  store(body, PushedWord(message.flags, bounced, message.payload.size(), count.latest_deferred));
  store(body + offsetof(PushedFields, tag), message.tag);
  std::atomic_signal_fence(std::memory_order_seq_cst);
  store(body + offsetof(PushedFields, data), message.data);
  store(body + offsetof(PushedFields, id), message.id);
  store(body + offsetof(PushedFields, pushes_read), count.pushes_read);
}

}  // namespace

RecordWriter::RecordWriter(PeerIndex peer, const Shared& shared, SessionMemory& memory, std::size_t ours,
                           std::size_t theirs)
    : peer_(peer),
      client_(shared.client),
      statistics_(shared.statistics),
      draft_(shared.draft),
      theirs_(memory.sides[theirs]),
      ring_(memory, ours, theirs, shared.high_fan_in),
      unconfirmed_(peer, shared.client, theirs_, shared.clock),
      lease_(shared.bounce_pool, theirs_) {}

bool RecordWriter::send(Errc& close_reason) {
  // A caller that only posts makes no poll in which the window could open.
  if (unconfirmed_.is_full() && close_reason == Errc::ok && !unconfirmed_.look()) close_reason = Errc::protocol_error;
  if (stalled()) ring_.look_at_reader();
  blocked_ = false;
  for (std::size_t frames = 0; frames < kFramesAtOnce; ++frames) {
    const bool has_room = ring_.has_room();
    if (loan_count_ != 0) release_loans_before(ring_.known_consumed());
    const std::size_t room = has_room ? payload_room() : 0;
    const std::uint32_t classes =
        room != 0 && gate_.open() ? theirs_.single_copy_classes.load(std::memory_order_relaxed) : 0;
    const std::size_t single_copy_room = (classes >> kLargestSizeClass & 1) != 0 ? kMaxSingleCopy : 0;
    std::size_t size = 0;
    bool full = false;
    while (has_room && !full && close_reason == Errc::ok) {
      std::byte* at = draft_.body() + size;
      OutRecord record{.header = at + sizeof(RecordWord), .single_copy_room = single_copy_room};
      if (!client_.next_record(peer_, room, record)) break;
      const RecordWord word = write_record(at, record, room, classes);
      size += word.size();
      full = size >= kFullFrame || word.place() != Place::ring;
    }
    if (size != 0) {
      ring_.publish(draft_, size);
      unconfirmed_.await();  // This may be a flush, or a close.
    }
    if (full) continue;
    blocked_ = room == 0 && client_.backlog(peer_).bytes != 0;
    if (blocked_ && has_room) gate_.bounce_pool_ran_out();
    return false;
  }
  return true;
}

bool RecordWriter::send_now(const PushedMessage& message, const PushTerms& terms, CountInFrame count) {
  if (stalled() || !ring_.has_room() || !unconfirmed_.has_room()) [[unlikely]] {
    return false;
  }
  const ConstBytes payload = message.payload;
  if (payload.size() <= kPushedInOneLine && terms.prelude.empty()) [[likely]] {
    ring_.publish_line(sizeof(PushedFields) + payload.size(), [&](std::byte* body) {
      write_pushed_fields(body, message, false, count);
      copy_few<kPushedInOneLine>(body + sizeof(PushedFields), payload);
    });
  } else if (!push_lines(message, terms.prelude, count)) {
    return false;
  }
  unconfirmed_.add(message.id, terms.awaited);
  statistics_.shm_bytes_sent += sizeof(PushedFields) + payload.size() + terms.prelude.size();
  return true;
}

bool RecordWriter::push_lines(const PushedMessage& message, ConstBytes prelude, CountInFrame count) {
  const ConstBytes payload = message.payload;
  const bool bounced = payload.size() > kSmallPayload && (payload.size() > kMaxRingPayload || !lease_.shut_out());
  if (bounced && (payload.size() >= kLeastSingleCopy || !lease_.has_room())) return false;
  const auto write_fields = [&](std::byte* body) { write_pushed_fields(body, message, bounced, count); };
  const BounceReference reference = bounced ? copy_to_pool(payload) : BounceReference{};
  const ConstBytes rest = bounced ? bytes_of(reference) : payload;
  last_bounced_bytes_ = bounced && payload.size() < kLeastStreamed ? payload.size() : 0;
  // A draft could be read back only once the stores before it had reached their lines, which are the peer's.
  if (prelude.empty() && bounced) {
    ring_.publish_line(sizeof(PushedFields) + sizeof reference, [&](std::byte* body) {
      write_fields(body);
      store(body + sizeof(PushedFields), reference);
    });
    return true;
  }
  if (prelude.empty() && ring_.publish_long<sizeof(PushedFields)>(payload, write_fields)) return true;
  write_fields(draft_.body());
  std::byte* at = std::copy_n(rest.data(), rest.size(), draft_.body() + sizeof(PushedFields));
  at = std::copy_n(prelude.data(), prelude.size(), at);
  ring_.publish(draft_, static_cast<std::size_t>(at - draft_.body()));
  return true;
}

// Blocks that we hold will come back, and are worth waiting for. If other sessions hold them all, they may not.
std::size_t RecordWriter::payload_room() {
  if (loan_count_ == kMostLoans) return 0;
  if (lease_.shut_out() && client_.backlog(peer_).bytes <= kMaxRingPayload) return kMaxRingPayload;
  if (lease_.has_room()) return kBlockBytes;
  return lease_.empty() ? kMaxRingPayload : 0;
}

RecordWord RecordWriter::write_record(std::byte* at, const OutRecord& record, std::size_t room,
                                      std::uint32_t single_copy_classes) {
  const ConstBytes payload = record.payload;
  std::byte* rest = record.header + record.header_size;
  Place place = Place::ring;
  const bool eligible = payload.size() >= kLeastSingleCopy && !record.changing;
  if (eligible) gate_.sent(payload);
  const bool asked_for = eligible && (single_copy_classes >> size_class_of(payload.size()) & 1) != 0;
  if (asked_for || payload.size() > room) {
    SENNIT_ASSERT(record.loan != 0 && !record.changing && loan_count_ < kMostLoans);
    place = Place::sender;
    store(rest, Reference{reinterpret_cast<std::uintptr_t>(payload.data())});
    loans_[(first_loan_ + loan_count_++) % kMostLoans] = {ring_.position(), record.loan, payload};
    loaned_bytes_ += payload.size();
  } else if (payload.size() > kSmallPayload && room == kBlockBytes) {
    place = Place::bounce_pool;
    store(rest, copy_to_pool(payload));
  } else if (!payload.empty()) {
    std::memcpy(rest, payload.data(), payload.size());
  }
  const RecordWord word(record.header_size, place, payload.size());
  store(at, word);
  statistics_.shm_bytes_sent += record.header_size + payload.size();
  if (record.loan != 0 && place != Place::sender) client_.released(record.loan);
  return word;
}

BounceReference RecordWriter::copy_to_pool(ConstBytes payload) {
  const auto place = [&](Stores stores) {
    return static_cast<std::uint32_t>(lease_.place(payload, ring_.position(), stores));
  };
  if (payload.size() < kLeastStreamed) return {place(Stores::cached), 0};
  const Time start = now();
  const std::uint32_t offset = place(store_selector_.stores());
  const Duration took = now() - start;
  store_selector_.observe(payload.size(), took);
  return {offset, static_cast<std::uint32_t>(took.count())};
}

bool RecordWriter::copy_on_request(Side& ours, Spill& spill) {
  const std::uint32_t wanted = theirs_.copies_wanted.load(std::memory_order_acquire);
  if (wanted == copies_made_) return false;
  const std::uint64_t address = theirs_.wanted_address.load(std::memory_order_relaxed);
  const std::size_t size = theirs_.wanted_size.load(std::memory_order_relaxed);
  // The peer gets nothing but bytes that are on loan to it.
  for (std::size_t i = 0; i < loan_count_ && size <= spill.size(); ++i) {
    const Loan& loan = loans_[(first_loan_ + i) % kMostLoans];
    const ConstBytes payload = loan.payload;
    const std::uint64_t offset = address - reinterpret_cast<std::uintptr_t>(payload.data());
    if (offset > payload.size() || size > payload.size() - offset) continue;
    if (!loan.lost) std::memcpy(spill.data(), payload.data() + offset, size);
    ours.copy_lost.store(loan.lost, std::memory_order_relaxed);
    ours.copies_made.store(copies_made_ = wanted, std::memory_order_release);
    return true;
  }
  return false;
}

void RecordWriter::lose(std::uint64_t token) {
  for (Loan& loan : loans_) loan.lost = loan.lost || loan.token == token;
}

bool RecordWriter::bulk_still_unread() {
  release_read_loans();
  lease_.release_consumed();
  return bulk_unread();
}

void RecordWriter::release_loans_before(std::uint64_t position) {
  while (loan_count_ != 0 && loans_[first_loan_].frame < position) {
    const std::uint64_t token = loans_[first_loan_].token;
    SENNIT_ASSERT(loans_[first_loan_].payload.size() <= loaned_bytes_);
    loaned_bytes_ -= loans_[first_loan_].payload.size();
    first_loan_ = (first_loan_ + 1) % kMostLoans;
    --loan_count_;
    client_.released(token);
  }
}

void RecordWriter::recall_loans() { release_loans_before(std::numeric_limits<std::uint64_t>::max()); }

bool RecordWriter::holds_blocks() {
  lease_.release_consumed();
  return !lease_.empty();
}

}  // namespace sennit::shm
