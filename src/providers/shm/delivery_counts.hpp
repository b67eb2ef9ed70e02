// Confirms the delivery of pushed messages without records, by a cumulative count.
//
// The receiver counts the pushed messages that it has read, and marks the exceptions: those that its client could not
// place at once, and will answer by a record. It shows both in its own cache line, and repeats them in each message
// that it pushes. The sender remembers its messages' ids in order, and reports each that the count has passed unmarked.
//
// The invariant is that the count passes a message only after its bytes are in their buffer, or its mark is stored. So
// the receiver may be killed at any instruction, and what the sender then reads is true, if perhaps not all.
//
// A sender that polls the receiver's line makes each store to it a cache miss, which delays the receiver's reply. So it
// looks only once it has reason to think that no reply will bring the count. See journal/local-path.md.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "providers/shm/layout.hpp"
#include "transport/transport.hpp"

namespace sennit::shm {

/// The count as it rides in a pushed message.
struct CountInFrame {
  static constexpr std::uint32_t kLatest = 8;

  std::uint32_t pushes_read;
  std::uint8_t latest_deferred;  ///< The marks of the last `kLatest` of them, with the newest in the lowest bit.
};

/// The receiver's half.
class PushesRead {
 public:
  explicit PushesRead(Side& ours) : ours_(ours) {}

  void add(bool deferred) {
    const std::size_t at = count_ % kPushWindow / 64;
    const std::uint64_t bit = std::uint64_t{1} << count_ % 64;
    if (deferred != ((deferred_[at] & bit) != 0)) [[unlikely]] {
      ours_.deferred_pushes[at].store(deferred_[at] ^= bit, std::memory_order_relaxed);
    }
    latest_deferred_ = static_cast<std::uint8_t>(latest_deferred_ << 1 | (deferred ? 1 : 0));
    ++count_;
  }
  void publish() { ours_.pushes_read.store(count_, std::memory_order_release); }
  CountInFrame for_frame() const { return {count_, latest_deferred_}; }

 private:
  Side& ours_;
  std::uint32_t count_ = 0;
  std::uint8_t latest_deferred_ = 0;
  std::array<std::uint64_t, kPushWindow / 64> deferred_{};
};

/// The sender's half. Methods that return a `bool` and are not questions return false if the peer's count is malformed.
class UnconfirmedPushes {
 public:
  /// `clock` follows the time of the transport's latest poll.
  UnconfirmedPushes(PeerIndex peer, TransportClient& client, const Side& theirs, const Time& clock)
      : peer_(peer), client_(client), theirs_(theirs), clock_(clock) {}

  bool empty() const { return pushed_ == confirmed_; }
  bool has_room() { return pushed_ - confirmed_ < capacity_ || grow(); }
  bool is_full() const { return pushed_ - confirmed_ == kPushWindow; }
  void add(std::uint32_t id, bool awaited) {
    ids_[pushed_++ & (capacity_ - 1)] = id;
    pushed_at_ = clock_;
    any_awaited_ |= awaited;
    const bool expects_reply = prompt_replies_ >= kPromptRepliesForTrust;
    look_from_ = std::min(look_from_, clock_ + (!awaited        ? kLongestUnawaited
                                                : expects_reply ? kPromptReply
                                                                : Duration{}));
  }

  /// Makes every poll look at the peer's line from now on, until all is confirmed.
  void await() {
    if (empty()) return;
    look_from_ = Time{};
    any_awaited_ = true;
  }
  /// Whether it is time to `look`, and there is something to see.
  bool has_news() const {
    return clock_ >= look_from_ && theirs_.pushes_read.load(std::memory_order_relaxed) != confirmed_;
  }
  /// Reports to the client what the peer's line confirms.
  [[gnu::noinline]] bool look();

  /// Reports what a pushed message of the peer's confirms. If nobody waits for that, it is left to `take_kept`.
  bool take(CountInFrame count) {
    if (count.pushes_read != pushed_ || count.latest_deferred != 0 || pushed_ - confirmed_ > 1) [[unlikely]] {
      return take_any(count);
    }
    note_reply();
    if (empty()) return true;
    if (!any_awaited_) return keep(count), true;
    settle();
    confirm_next(false);
    return true;
  }
  /// Whether the caller has been waiting for just this count since its message crossed one of the peer's. The message
  /// that brings it then belongs to the next exchange, for which no receive can have been posted yet.
  bool ends_exchange(std::uint32_t pushes_read) const { return crossed_ && pushes_read == pushed_; }
  /// Call while there is time to spare.
  bool take_kept() { return !std::exchange(has_kept_, false) || confirm(kept_); }

 private:
  static constexpr std::uint32_t kLeastCapacity = 8;
  /// How long a sender waits for a reply to bring the count, once this many in a row have done so in time.
  static constexpr Duration kPromptReply = std::chrono::microseconds(4);
  static constexpr std::uint64_t kPromptRepliesForTrust = 16;
  /// How long a message that nobody waits for may keep its room after it has been delivered.
  static constexpr Duration kLongestUnawaited = std::chrono::microseconds(100);

  void note_reply() { prompt_replies_ = clock_ - pushed_at_ <= kPromptReply ? prompt_replies_ + 1 : 0; }
  void keep(CountInFrame count) {
    kept_ = count;
    has_kept_ = true;
    look_from_ = clock_ + kLongestUnawaited;
  }
  /// Call when all is confirmed.
  void settle() {
    look_from_ = kNever;
    any_awaited_ = has_kept_ = crossed_ = false;
  }
  [[gnu::noinline]] bool take_any(CountInFrame count);
  /// The count may be older than one that `look` has seen.
  [[gnu::noinline]] bool confirm(CountInFrame count);
  void confirm_next(bool deferred) {
    const std::uint32_t id = ids_[confirmed_++ & (capacity_ - 1)];
    if (!deferred) client_.delivered(peer_, id);
  }
  [[gnu::noinline]] bool grow();

  const PeerIndex peer_;
  std::uint32_t pushed_ = 0, confirmed_ = 0;
  std::uint32_t capacity_ = 0;  ///< The size of `ids_`: 0, or a power of two.
  TransportClient& client_;
  const Side& theirs_;
  const Time& clock_;
  std::vector<std::uint32_t> ids_;  ///< By the messages' numbers, round and round.
  Time look_from_ = kNever;
  Time pushed_at_{};
  std::uint64_t prompt_replies_ = 0;
  CountInFrame kept_{};
  bool has_kept_ = false, any_awaited_ = false;
  bool crossed_ = false;  ///< Whether a message has come that did not confirm an awaited one of ours.
};

}  // namespace sennit::shm
