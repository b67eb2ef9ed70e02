// Messages that the application has put back, because their receives matched just as it gave up on them.
//
// Their senders have been told of success, so each is kept whole, outside every budget. Each goes back to its
// place in the order of arrival, among the others and the unexpected messages: the application sees what it would have
// seen had it never given up. One outlives its sender's closing, but not the failure of its session (P5). Its sender
// was told of success, so the loss must not be silent: the receive that would have had it fails, as with a
// half-received message. Nothing at all is left of it once its sender is known to have restarted.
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
  Status put_back(PeerIndex from, const Completion& received, ConstBytes bytes);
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
  /// Gives the peer's returned messages to the posted receives for which they need no longer wait behind held ones.
  void offer_all(const PeerState& peer_state);

  bool is_claimed(Claim claim) const;
  /// Completes a receive or discard with a returned message that a peek has claimed. `is_claimed` must hold.
  void give_claimed(Receive& receive, Claim claim);

  /// Call when the peer has restarted. Its returned messages are dropped, and older ones are refused if put back later.
  void fence(PeerIndex peer);
  /// Call when the peer's session fails. Its returned messages, and older ones that are put back later, then fail their
  /// receives with `reason`.
  void session_failed(PeerIndex peer, Errc reason);

 private:
  struct Message {
    MessageHeader header;
    std::vector<std::byte> bytes;
    bool claimed = false;
  };
  using Messages = std::map<Claim, Message>;

  struct Failure {
    Claim first_after{};
    Errc reason = Errc::ok;
  };

  /// The error with which the session of the message with this claim has failed, or `ok` if it has not.
  Errc loss_of(PeerIndex peer, Claim claim) const;
  bool is_fenced(PeerIndex peer, Claim claim) const;
  /// Gives the message to the earliest posted receive that matches, unless its sender may hold an older match.
  void offer(const PeerState& peer_state, Messages::iterator entry);
  /// Completes the receive or peek with a returned message. Returns whether that consumed it: a plain peek does not.
  bool give(Receive& receive, Messages::iterator entry);

  PeerStates& peer_states_;
  Completions& completions_;
  Receives& receives_;
  Messages messages_;
  std::map<PeerIndex, Claim>
      fences_;  ///< For each peer that has restarted, the first claim that can belong to its new incarnation.
  /// A fence that applies to every peer. It is raised when there is no memory for an entry in `fences_`.
  Claim fence_for_all_{};
  /// For each peer, the latest failure of its session, and the first claim that was issued after it.
  std::map<PeerIndex, Failure> failures_;
  /// A failure that applies to every peer. It is set when there is no memory for an entry in `failures_`.
  Failure failure_of_all_;
};

}  // namespace sennit::messaging
