// Messages that the application has put back, because their receives matched just as it gave up on them.
//
// Their senders have been told of success, so each is kept whole, outside every budget. Each goes back to its
// place in the order of arrival, among the others and the unexpected messages: the application sees what it would have
// seen had it never given up. It was delivered while its sender lived, so it outlives that sender's closing, failure
// or restart. Only the application's own word that the sender has restarted drops it.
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
  bool has_any_of(PeerIndex peer) const {
    return std::ranges::any_of(messages_, [&](const auto& each) { return each.second.header.envelope.peer == peer; });
  }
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
  /// The receive that first had it left no older match held, so there is none for one that asks for no more.
  bool needs_no_match_request(const Receive& receive, Claim place);
  /// Gives the peer's returned messages to the posted receives for which they need no longer wait behind held ones.
  void offer_all(const PeerState& peer_state);

  bool is_claimed(Claim claim) const;
  /// Completes a receive or discard with a returned message that a peek has claimed. `is_claimed` must hold.
  void give_claimed(Receive& receive, Claim claim);

  /// Call when the peer is found to have restarted, so that all messages so far are of its earlier incarnations.
  void note_restart(PeerIndex peer);
  /// The first claim that can belong to the peer's latest incarnation.
  Claim first_of_latest(PeerIndex peer) const;
  /// Drops the returned messages of the peer's earlier incarnations, and refuses those that are put back later.
  void fence(PeerIndex peer);

 private:
  struct Message {
    MessageHeader header;
    std::vector<std::byte> bytes;  ///< Fewer than the header says if it has been truncated.
    Tag ignore = 0;                ///< That of the receive that gave it back.
    Errc lost = Errc::ok;  ///< If set, it only keeps the place of a lost message, and fails the receive or peek there.
    bool claimed = false;
  };
  using Messages = std::map<Claim, Message>;

  /// Of a peer that has restarted.
  struct Restart {
    Claim first_after{};  ///< The first claim that can belong to its latest incarnation.
    Claim fence{};        ///< What `first_after` was at the last `fence`.
  };

  bool is_fenced(PeerIndex peer, Claim claim) const;
  /// Whether a message waits that the same incarnation sent after the one at this place.
  bool is_followed(PeerIndex from, Claim place) const;
  /// Gives the message to the earliest posted receive that matches, unless its sender may hold an older match.
  void offer(const PeerState& peer_state, Messages::iterator entry);
  /// Completes the receive or peek with a returned message. Returns whether that consumed it: a plain peek does not.
  bool give(Receive& receive, Messages::iterator entry);

  PeerStates& peer_states_;
  Completions& completions_;
  Receives& receives_;
  Messages messages_;
  std::map<PeerIndex, Restart> restarts_;
  /// Applies to every peer. It is raised when there is no memory for an entry in `restarts_`.
  Restart restart_of_all_;
};

}  // namespace sennit::messaging
