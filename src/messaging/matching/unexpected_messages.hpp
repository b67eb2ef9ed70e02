#pragma once

#include <cstdint>

#include "messaging/backpressure/budget.hpp"
#include "messaging/completions.hpp"
#include "messaging/matching/message_index.hpp"
#include "messaging/memory/buffer_pool.hpp"
#include "messaging/peers/peer_states.hpp"
#include "messaging/transfer/control_messages.hpp"
#include "sennit/settings.hpp"
#include "sennit/statistics.hpp"

namespace sennit::messaging {

/// The unexpected queue: messages that came before their receives, kept within two budgets. While the budget for bytes
/// lasts, a message is kept with its eager part. After that only its header is kept, and the sender is told to skip the
/// rest and advised to send only headers. receiver_backpressure.hpp says what happens when the budget for headers is
/// spent too.
///
/// Messages go when their session ends. But the sender of a quiet message, such as an inject, has nothing to wait for
/// and may close. It then asks us to *adopt* those that are here whole, and these stay, within the same budgets.
class UnexpectedMessages {
 public:
  UnexpectedMessages(PeerStates& peer_states, ControlMessages& control_messages, BufferPool& buffers,
                     Completions& completions, Statistics& statistics, const Settings& settings);

  /// How many more unexpected messages of this peer's there is room for. A peer's first is kept even beyond the budget,
  /// unless that is 0: its header takes less memory than holding the peer would, and a held peer has to be asked about
  /// every receive from any source (journal/large-gathers.md).
  std::uint64_t header_allowance(const PeerState& peer_state) const {
    const std::uint64_t kept = peer_state.unexpected.headers;
    return std::max<std::uint64_t>(headers_.allowance(kept), kept == 0 && headers_.total() != 0 ? 1 : 0);
  }
  /// How many more bytes of payload would be kept of a peer that has `kept` already.
  std::uint64_t room(std::uint64_t kept) const { return bytes_.allowance(kept); }
  void reserve_headers(PeerState& peer_state, std::uint32_t count);
  void release_headers(PeerState& peer_state, std::uint32_t count);

  /// Keeps a message as unexpected, even beyond the budget for headers. `first` is as much of its eager part as has
  /// arrived. Returns null if memory has run out.
  UnexpectedMessage* keep(PeerState& peer_state, const MessageHeader& message, ConstBytes first);
  /// Call when a message comes without its eager part. Tells the peer to send those again, if they would no longer be
  /// dropped.
  void reconsider_advice(PeerState& peer_state, const MessageHeader& message, bool matched);

  static Bytes landing(const UnexpectedMessage& unexpected) {
    return {unexpected.payload + unexpected.filled, unexpected.message.eager - unexpected.filled};
  }
  void landed(PeerState& peer_state, std::size_t size);
  /// Keeps only the header of the message that is arriving.
  void eager_part_withdrawn(PeerState& peer_state);

  /// The earliest unclaimed message that matches.
  UnexpectedMessage* find(const Pattern& pattern) {
    if (arrived_.empty()) return nullptr;
    const auto any = [](const UnexpectedMessage&) { return true; };
    if (pattern.source == kAnySource) return index_.earliest(arrived_, pattern, any);
    const PeerState* peer_state = peer_states_.find(pattern.source);
    return peer_state ? index_.earliest(peer_state->unexpected.unclaimed, pattern, any) : nullptr;
  }
  /// Whether no unclaimed unexpected message is kept.
  bool empty() const { return arrived_.empty(); }
  void remove(PeerState& peer_state, UnexpectedMessage& unexpected);

  Claim claim(PeerState& peer_state, UnexpectedMessage& unexpected);
  UnexpectedMessage* find_claimed(Claim claim) const;
  /// Frees a claimed message that is `lost`, and so is no longer in any peer's lists.
  void forget(UnexpectedMessage& unexpected) { slab_.give_back(unexpected); }

  /// Call when the peer has begun to close. Adopts its quiet messages that are whole, and later ones as they become so.
  void adopt_all(PeerState& peer_state);
  /// Drops the messages of a session that has ended, except those adopted. No loss passes unseen: a claim stays valid,
  /// a message that came before an adopted one keeps its place, and the receives of both fail with `reason`.
  void session_ended(PeerState& peer_state, Errc reason);
  /// Drops the peer's messages that have outlived their sessions, and came `before` that place. A claim on one fails
  /// with `peer_restarted`.
  void drop_orphans(PeerState& peer_state, Claim before);
  /// Lets the peer's messages of this session go with it, although they were adopted.
  static void disown(PeerState& peer_state);
  const Slab<UnexpectedMessage>& all() const { return slab_; }

 private:
  bool keep_payload(PeerState& peer_state, UnexpectedMessage& unexpected, ConstBytes first);
  std::byte* take_block(PeerState& peer_state, std::size_t size);
  void adopt_if_due(PeerState& peer_state, UnexpectedMessage& unexpected);
  void lose(PeerState& peer_state, UnexpectedMessage& unexpected, Errc reason);
  void drop_payload(PeerState& peer_state, UnexpectedMessage& unexpected);
  void unlist(PeerState& peer_state, UnexpectedMessage& unexpected);

  PeerStates& peer_states_;
  ControlMessages& control_messages_;
  BufferPool& buffers_;
  Completions& completions_;
  Statistics& statistics_;
  const std::uint64_t eager_bytes_;
  Slab<UnexpectedMessage> slab_;
  IntrusiveList<UnexpectedMessage, &UnexpectedMessage::arrival_hook> arrived_;
  MessageIndex<UnexpectedMessage> index_;
  FairBudget headers_;
  FairBudget bytes_;
};

}  // namespace sennit::messaging
