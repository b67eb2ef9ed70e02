#pragma once

#include <cstdint>
#include <vector>

#include "messaging/matching/message_index.hpp"
#include "messaging/peers/peer_states.hpp"
#include "messaging/transfer/requests.hpp"

namespace sennit::messaging {

/// What a receiver that has told us to hold our messages is now asking us about them.
struct HeldState {
  /// The receiver's match requests that have come in the present round, in order.
  std::vector<MatchRequest> match_requests;
  std::uint64_t added = 0;       ///< How many messages have been held since the receiver said to hold.
  std::uint32_t answered = 0;    ///< How many of `match_requests` we have answered.
  std::uint32_t round_size = 0;  ///< How many match requests the receiver has announced for the present round.
  std::uint32_t round = 0;
  std::uint32_t headers_to_resend = 0;
  Request* next_to_resend = nullptr;
  std::uint32_t id = 0;
  bool lent = false;

  std::uint32_t answers_due() const {
    return headers_to_resend + static_cast<std::uint32_t>(match_requests.size()) - answered;
  }
};

/// The sender's half of backpressure: it stands in for a receiver that has no room for our messages' headers, by
/// matching that receiver's match requests against them. The other half, and the reasoning, are in
/// receiver_backpressure.hpp.
///
/// Methods that take a control message return false if it is malformed.
class HeldSends {
 public:
  HeldSends(PeerStates& peer_states, Requests& requests)
      : peer_states_(peer_states), requests_(requests), index_(requests.all()) {}

  bool take(PeerState& peer_state, const HoldMessages& control_message);
  bool take(PeerState& peer_state, const Kept& control_message);
  bool take(PeerState& peer_state, const MatchRound& control_message);
  bool take(PeerState& peer_state, const MatchRequest& control_message);
  bool take(PeerState& peer_state, const ResendHeaders& control_message);
  bool take(PeerState& peer_state, const Release& control_message);

  /// Puts a message whose header has just been sent among the held ones, since the receiver may forget it.
  static void add(PeerState& peer_state, Request& request);
  /// Moves a held message back among the announced, because the peer has answered it.
  void remove(PeerState& peer_state, Request& request);

  static std::uint32_t answers_due(const PeerState& peer_state) {
    return peer_state.held ? peer_state.held->answers_due() : 0;
  }
  /// Takes the receiver's next match request or request for a header, and returns the held message that answers it, or
  /// null if none does. It is chosen only now, so that it agrees with all that precedes it in the stream.
  Request* next_candidate(PeerState& peer_state);

  /// Stops holding messages for the peer, and moves them back among the announced. Does nothing if none are held.
  void end(PeerState& peer_state);

 private:
  PeerStates& peer_states_;
  Requests& requests_;
  Slab<HeldState> states_;
  MessageIndex<Request> index_;
};

}  // namespace sennit::messaging
