// The receiver's half of backpressure, for when there is no room even for a message's header.
//
// We forget the message and tell its sender to hold it, along with each later one that we do not answer. The sender
// still announces every new message once, so nothing is stuck behind the held ones. Order (P2) rests on one invariant:
//
//   No receive that was posted before the peer's mark, `cleared`, matches any message of that peer that we forgot.
//
// So a new message may go to a receive before the mark; any other we forget too. To move the mark, we send the receives
// after it as wants, in order, a round at a time. The sender answers each with its earliest match or with none. An
// candidate is accepted unless its receive has gone meanwhile, or a message that we took meanwhile may be the very one
// offered. Then the rest of the round is void, since it assumed otherwise, and we ask again. Each void round is paid
// for by an older receive being matched or canceled, so every receive is reached.
//
// When there is room again, a refill has the earliest held messages announced anew, to be treated as any others. It
// is only for speed: wants alone would deliver everything. Once nothing is forgotten, the sender is released.
#pragma once

#include <cstdint>
#include <vector>

#include "messaging/matching/receives.hpp"
#include "messaging/matching/unexpected_messages.hpp"

namespace sennit::messaging {

/// What we know of a peer that we make hold messages. It does not grow with their number.
struct BackpressureState {
  /// A receive that may be gone, and its place taken by another, by the time that the answer comes.
  struct Asked {
    Receive* receive;
    std::uint64_t order;
  };

  ListHook<BackpressureState> hook;  ///< Linked while no round is under way.
  std::uint64_t cleared = 0;
  std::uint64_t forgotten = 0;
  std::vector<Asked> asked;
  PeerIndex peer{};
  std::uint32_t answers_due = 0;
  std::uint32_t id = 0;
  bool lent = false;
  bool refilling = false;  ///< The kind of this round, or of the last.
  bool bypassed = false;   ///< During this round, a new message went straight to a receive.
  bool voided = false;
};

class ReceiverBackpressure {
 public:
  ReceiverBackpressure(SharedState& shared, Receives& receives, UnexpectedMessages& unexpected)
      : shared_(shared), receives_(receives), unexpected_(unexpected) {}

  /// Forgets a message that matches no receive, and begins to hold its sender.
  void hold(PeerState& peer_state, std::uint32_t message_id);
  /// A new message from a held peer has been matched, or else is forgotten.
  void announced(PeerState& peer_state, bool matched);

  /// How many peers may hold a message from this source.
  std::uint32_t holders(PeerIndex source) const;
  void receive_posted(PeerIndex source) {
    if (!resting_.empty()) wake_for(source);
  }
  /// One of this peer's unexpected messages has made room.
  void header_freed(PeerState& peer_state) {
    if (!resting_.empty()) share_room(peer_state);
  }

  // Answers. Each must be due.

  static bool answer_due(const PeerState& peer_state) {
    return peer_state.holding && peer_state.holding->answers_due != 0;
  }
  /// The receive that a candidate for the next want goes to, or null if the candidate must be declined.
  static Receive* wanting(const PeerState& peer_state);
  void candidate_accepted(PeerState& peer_state, bool taken);
  void candidate_declined(PeerState& peer_state);
  void nothing_offered(PeerState& peer_state);
  void refilled(PeerState& peer_state);

  /// Stops holding the peer, if we do, without telling it.
  void end(PeerState& peer_state);

 private:
  static const BackpressureState::Asked& next_asked(const BackpressureState& holding) {
    return holding.asked[holding.asked.size() - holding.answers_due];
  }
  static Receive* still_posted(const BackpressureState::Asked& asked);

  PeerState& state_of(const BackpressureState& holding) const { return *shared_.peer_states.find(holding.peer); }
  void wake_for(PeerIndex source);
  void share_room(PeerState& peer_state);
  void wake(BackpressureState& holding);
  void answered(BackpressureState& holding);
  void next_round(BackpressureState& holding);
  bool ask(BackpressureState& holding);
  bool refill(BackpressureState& holding);
  std::uint32_t refill_size(const BackpressureState& holding) const;
  void not_held_here(Receive& receive);

  SharedState& shared_;
  Receives& receives_;
  UnexpectedMessages& unexpected_;
  Slab<BackpressureState> slab_;
  IntrusiveList<BackpressureState, &BackpressureState::hook> resting_;
};

}  // namespace sennit::messaging
