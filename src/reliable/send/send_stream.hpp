// The bytes on their way to one peer: records end to end, from the oldest that is unacknowledged.
//
// Unlike TCP's send buffer it holds no payload. A send completes only on delivery, so the application's buffer stays
// valid, and every transmission of a byte, first or repeated, reads it from there. Only replies to reads are copied.
//
// Invariant: the records are contiguous, and together cover every offset from `acknowledged()` to `end()`.
#pragma once

#include <algorithm>
#include <array>

#include "base/assert.hpp"
#include "base/intrusive_list.hpp"
#include "base/pool.hpp"
#include "lanes/crew.hpp"
#include "reliable/send/snapshots.hpp"
#include "transport/transport.hpp"
#include "wire/session_packet.hpp"

namespace sennit::reliable {

/// A record that has its place in a stream and is not yet acknowledged. Its payload stays in the client's memory.
struct SentRecord {
  ListHook<SentRecord> hook;
  wire::Offset begin = 0;
  ConstBytes payload;
  std::uint64_t loan = 0;
  /// What is read in place of the payload, if that is `changing` or `lost`.
  Snapshot snapshot;
  bool on_lanes = false;  ///< Whether some of it was given to lanes, which may still be reading it.
  bool draws_response = false;
  /// As in `OutRecord`. Whoever has pulled such a record must fill its snapshot.
  bool changing = false;
  bool lost = false;  ///< Whether the payload's memory has gone, so that filler is sent.
  /// The bytes in use in `head`. It is not a single byte, because g++ would then copy heads with a slow loop.
  std::uint32_t head_size = 0;
  std::array<std::byte, wire::kRecordPrefixBytes + kMaxRecordHeader> head;

  wire::Offset end() const { return begin + head_size + payload.size(); }
  /// The payload's bytes from the `skip`th on.
  ConstBytes payload_from(std::size_t skip) const {
    SENNIT_ASSERT(snapshot || !changing);
    return ConstBytes(snapshot ? snapshot.get() : payload.data(), payload.size()).subspan(skip);
  }
};

class SendStream {
 public:
  explicit SendStream(wire::Offset start = 0) : acknowledged_(start), end_(start) {}

  wire::Offset acknowledged() const { return acknowledged_; }
  wire::Offset end() const { return end_; }
  /// How many records the stream holds that are not yet acknowledged.
  std::size_t record_count() const { return record_count_; }
  /// Whether the payload of any of them is `changing`, and so is held as a copy.
  bool holds_copies() const { return copy_count_ != 0; }

  /// Asks the client for a record and appends it. Null if it has none.
  SentRecord* pull(TransportClient& client, PeerIndex peer, std::size_t payload_room, Pool<SentRecord>& pool);

  SentRecord& record_at(wire::Offset offset) {
    SENNIT_ASSERT(records_.front()->begin <= offset && offset < end_);
    if (cursor_ == nullptr) cursor_ = records_.front();
    while (offset < cursor_->begin) cursor_ = cursor_->hook.previous;
    while (offset >= cursor_->end()) cursor_ = cursor_->hook.next;
    return *cursor_;
  }
  /// The bytes from this offset to the end of the head or payload that it lies in.
  ConstBytes piece_at(wire::Offset offset) {
    const std::size_t skip = offset - record_at(offset).begin;
    if (skip < cursor_->head_size) return ConstBytes(cursor_->head).first(cursor_->head_size).subspan(skip);
    return cursor_->payload_from(skip - cursor_->head_size);
  }

  /// Drops the records that end by this offset, calling `retire(record)` for each first, which takes its snapshot.
  template <class Retire>
  void acknowledge(wire::Offset offset, Pool<SentRecord>& pool, Retire retire) {
    acknowledged_ = std::max(acknowledged_, offset);
    while (!records_.empty() && records_.front()->end() <= offset) {
      SentRecord& record = *records_.pop_front();
      if (cursor_ == &record) cursor_ = nullptr;
      SENNIT_ASSERT(record_count_ != 0 && record.end() <= end_);
      --record_count_;
      if (record.changing) --copy_count_;
      retire(record);
      pool.give_back(record);
    }
  }

  /// Call when the memory of the payloads with this loan has gone. Filler takes their place.
  void lose(std::uint64_t loan);
  /// Whether filler may lie at this offset or beyond.
  bool has_filler_from(wire::Offset offset) const { return offset < filler_end_; }
  /// Shortens the range until it has no filler, or is all filler of one payload. Returns whether it is the latter.
  bool cut_at_filler(wire::Range& range) const;

 private:
  IntrusiveList<SentRecord, &SentRecord::hook> records_;
  /// The record of the last piece, where the search for the next begins. Null once that is acknowledged.
  SentRecord* cursor_ = nullptr;
  wire::Offset acknowledged_;
  wire::Offset end_;
  wire::Offset filler_end_ = 0;
  std::uint32_t record_count_ = 0;
  std::uint32_t copy_count_ = 0;
};

}  // namespace sennit::reliable
