// Messages that the application has put back, because their receives matched just as it gave up on them.
//
// Their senders have been told of success, so each is kept whole, outside every budget. Each goes back to its
// place in the order of arrival, among the others and the unexpected messages: the application sees what it would have
// seen had it never given up. It was delivered while its sender lived, so it outlives that sender's closing, failure
// or restart, and the application's word of that.
#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "messaging/completions.hpp"
#include "messaging/matching/receives.hpp"
#include "messaging/peers/peer_states.hpp"

namespace sennit::messaging {

class ReturnedMessages {
 public:
  ReturnedMessages(PeerStates& peer_states, Completions& completions, Receives& receives)
      : peer_states_(peer_states), completions_(completions), receives_(receives) {}

  /// Keeps a copy of a message that has been received, so that it matches again. See `Endpoint::put_back`.
  Status put_back(PeerIndex from, const Completion& received, ConstBytes bytes, Tag ignore);
  bool empty() const { return messages_.empty(); }
  /// Completes a receive or peek with the earliest returned message that it matches and for which
  /// `is_next(sender, place)` holds. Returns false if there is none.
  template <class IsNext>
  bool give_earliest(Receive& receive, IsNext is_next) {
    const auto entry = std::ranges::find_if(messages_, [&](const auto& each) {
      const Envelope& envelope = each.second.header.envelope;
      return !each.second.claimed && receive.pattern.matches(envelope) && is_next(envelope.peer, each.first);
    });
    if (entry == messages_.end()) return false;
    give(receive, entry);
    return true;
  }
  /// Whether the peer may be holding, under backpressure, a message that is older than the one at this place.
  bool is_behind_held(PeerIndex peer, Claim place) const;
  /// Whether the message at this place is due to a receive that is not posted yet, whatever its sender is holding.
  bool needs_no_match_request(const Receive& receive, Claim place);
  /// Whether the peer's first returned message before that place that this receive matches is matched by an earlier
  /// one.
  bool is_contested(const PeerState& peer_state, const Receive& receive, Claim before) const;
  /// Gives the peer's returned messages to the posted receives for which they need no longer wait behind held ones.
  void offer_all(const PeerState& peer_state);

  bool is_claimed(Claim claim) const;
  /// Completes a receive or discard with a returned message that a peek has claimed. `is_claimed` must hold.
  void give_claimed(Receive& receive, Claim claim);

  /// Call when the peer is found to have restarted, so that all messages so far are of its earlier incarnations.
  void note_restart(PeerIndex peer);
  /// The first claim that can belong to the peer's latest incarnation.
  Claim first_of_latest(PeerIndex peer) const;
  /// Ascribes the messages of a peer that has restarted at another address to that address.
  void move(PeerIndex from, PeerIndex to);

 private:
  struct Message {
    MessageHeader header;
    std::vector<std::byte> bytes;  ///< Fewer than the header says if it has been truncated.
    Tag ignore = 0;                ///< That of the receive that gave it back.
    Errc lost = Errc::ok;  ///< If set, it only keeps the place of a lost message, and fails the receive or peek there.
    bool claimed = false;
  };
  using Messages = std::map<Claim, Message>;

  /// Whether a message waits that the same incarnation sent after the one at this place.
  bool is_followed(PeerIndex from, Claim place) const;
  /// Gives the message to the earliest posted receive that matches, unless its sender may hold an older match.
  void offer(const PeerState& peer_state, Messages::iterator entry);
  /// The receive that first had the message left no older match held for one that asks for no more.
  bool is_earliest_match(const Receive& receive, Messages::const_iterator entry) const;
  /// Completes the receive or peek with a returned message. Returns whether that consumed it: a plain peek does not.
  bool give(Receive& receive, Messages::iterator entry);

  PeerStates& peer_states_;
  Completions& completions_;
  Receives& receives_;
  Messages messages_;
  std::map<PeerIndex, Claim> restarts_;  ///< See `first_of_latest`.
  /// Applies to every peer. It is raised when there is no memory for an entry in `restarts_`.
  Claim restart_of_all_{};
};

}  // namespace sennit::messaging
