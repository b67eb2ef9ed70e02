// The receiver's half of backpressure, for when there is no room even for the header of an unexpected message.
//
// Stopping the sender altogether could hold back the very message that a posted receive waits for (libfabric issue
// 9046). So matching moves to the sender instead, much as with Ultra Ethernet's deferrable sends. The receiver forgets
// the message and tells the sender to hold it, along with each later message that gets no response. The sender still
// sends the header of every new message once, so nothing is stuck behind the held ones. Order (P2) rests on this
// invariant, for which each held peer has a watermark in the posting order of our receives:
//
//   No receive that was posted before the watermark matches any message of that peer that we have forgotten.
//
// So a new message may go to a receive before the watermark, and any other is forgotten too. To advance the watermark
// we send the patterns of the receives after it as match requests, in order, a round at a time. For each, the sender
// proposes its earliest held match as a candidate, or says that it has none. A candidate is accepted unless its receive
// has gone meanwhile, or a message that we took meanwhile may be that very one. Then the rest of the round is void,
// since it assumed otherwise, and we ask again. A round is void only when an older receive was matched or canceled, so
// every receive is reached in the end.
//
// We have seen the tag of each forgotten message. If what they have in common rules the next receive out, the watermark
// passes it without a request.
//
// That every receive is reached would not hold behind a multi-receive, which can be matched without end. But it is
// always untagged, and tagged and untagged messages never compete for a receive. So each of the two kinds has a
// watermark and rounds of its own, and the kinds take turns.
//
// A program that polls may withdraw every receive before its candidate comes. So the first candidate of a round whose
// receive has gone is kept as an *offer*. New messages are younger, so it stays the earliest held match of its request
// until it is taken. Before each round, an offer goes to the earliest receive that matches it, if that asks for no more
// tags than the request did.
//
// When there is room again, `ResendHeaders` asks for the headers of the earliest held messages, which are then treated
// like new ones. That is only for speed: match requests alone would deliver everything. Once nothing is forgotten any
// more, the sender is released.
//
// A message that was put back counts as held while a forgotten one may be older: it goes only to a receive before the
// watermark, in place of a younger candidate, or to a receive that asks for no more than the one that first had it.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <vector>

#include "messaging/backpressure/held_places.hpp"
#include "messaging/backpressure/held_tags.hpp"
#include "messaging/completions.hpp"
#include "messaging/matching/receives.hpp"
#include "messaging/matching/returned_messages.hpp"
#include "messaging/matching/unexpected_messages.hpp"
#include "messaging/peers/peer_states.hpp"
#include "messaging/transfer/control_messages.hpp"
#include "sennit/statistics.hpp"

namespace sennit::messaging {

/// What a receiver knows of a peer that it has told to hold its messages. It does not grow with their number.
struct BackpressureState {
  /// A receive for which a match request was sent. Its `order` shows whether it is still the same when the answer
  /// comes.
  struct Asked {
    Receive* receive;
    std::uint64_t order;
    Tag ignore;
  };
  struct Offer {
    MessageHeader message;
    Tag ignore;
  };

  /// The link in the list `between_rounds_`, which holds this peer while no answer is due from it.
  ListHook<BackpressureState> hook;
  std::array<std::uint64_t, 2> watermarks{};  ///< For tagged receives (index 0) and for untagged ones (index 1).
  std::uint64_t forgotten = 0;
  HeldTags tags;
  HeldPlaces places;
  Claim earliest_held{};  ///< No forgotten message has a place before this one. It rises as headers are resent.
  std::vector<Asked> asked;
  std::vector<Offer> offers;  ///< The latest, and no more than a round has requests.
  PeerIndex peer{};
  std::uint32_t answers_due = 0;
  std::uint32_t id = 0;
  bool lent = false;
  /// Whether the present round, or else the last, asks for headers to be resent and not for matches.
  bool resending = false;
  bool untagged = false;  ///< Whether the latest round of match requests is for untagged receives.
  /// Whether a new message of this round's kind has gone straight to a receive during it, which voids its candidates.
  bool bypassed = false;
  bool voided = false;
};

class ReceiverBackpressure {
 public:
  /// Gives the receive this held message, or else an older one that was put back. Returns whether this one was taken.
  using GiveOffer = std::function<bool(PeerState&, Receive&, const MessageHeader&)>;

  ReceiverBackpressure(PeerStates& peer_states, ControlMessages& control_messages, Completions& completions,
                       Statistics& statistics, Receives& receives, UnexpectedMessages& unexpected,
                       ReturnedMessages& returned, GiveOffer give_offer)
      : peer_states_(peer_states),
        control_messages_(control_messages),
        completions_(completions),
        statistics_(statistics),
        receives_(receives),
        unexpected_(unexpected),
        returned_(returned),
        give_offer_(std::move(give_offer)) {}

  /// Forgets a message for which there is neither a receive nor room, and tells its sender to hold it and later ones.
  void hold(PeerState& peer_state, const MessageHeader& message);
  /// Call when a new message comes from a peer that is holding messages. Unless `matched`, it counts as forgotten.
  void announced(PeerState& peer_state, const Envelope& envelope, bool matched);

  /// How many peers are holding messages that a receive from `source` might match.
  std::uint32_t holders(PeerIndex source) const;
  void receive_posted(Receive& receive) {
    if (!between_rounds_.empty()) wake_for(receive);
  }
  /// Call when the endpoint begins to close, and so has room for all held headers.
  void wake_all();
  /// Call when an unexpected message of this peer's has been removed, so that there may be room for held headers.
  void header_freed(PeerState& peer_state) {
    if (!between_rounds_.empty()) share_room(peer_state);
  }

  // Answers. Each must be due.

  static bool answer_due(const PeerState& peer_state) {
    return peer_state.backpressure && peer_state.backpressure->answers_due != 0;
  }
  /// Gives a candidate the place that it had when it was announced. Returns false if there was no such message.
  static bool find_place(const PeerState& peer_state, std::uint64_t ordinal, MessageHeader& candidate);
  /// Call when no message before this place is held any more. Messages that were put back may then match.
  void none_held_before(PeerState& peer_state, Claim place);
  /// The receive that a candidate for the next match request goes to, or null if the candidate must be declined.
  static Receive* receive_for_candidate(const PeerState& peer_state);
  void candidate_accepted(PeerState& peer_state, const MessageHeader& candidate, bool taken);
  void candidate_declined(PeerState& peer_state, const MessageHeader& candidate);
  void no_candidate(PeerState& peer_state);
  void header_resent(PeerState& peer_state, const MessageHeader& message);

  /// Ends backpressure on the peer, if there is any, without sending it a `Release`.
  void end(PeerState& peer_state);

 private:
  static const BackpressureState::Asked& next_asked(const BackpressureState& backpressure) {
    return backpressure.asked[backpressure.asked.size() - backpressure.answers_due];
  }
  static Receive* still_posted(const BackpressureState::Asked& asked);

  PeerState& state_of(const BackpressureState& backpressure) const { return *peer_states_.find(backpressure.peer); }
  [[gnu::noinline]] void wake_for(Receive& receive);
  /// Calls `visit` for each peer that is between rounds now, until it returns false. It may wake that peer.
  void visit_between_rounds(auto visit);
  /// Moves the watermark past the next receive after it, if no forgotten message can match that. Returns whether it
  /// did.
  bool pass(BackpressureState& backpressure, Receive& receive);
  void share_room(PeerState& peer_state);
  void wake(BackpressureState& backpressure);
  void answered(BackpressureState& backpressure);
  static void note_taken(BackpressureState& backpressure, std::uint32_t message_id);
  void place_offers(BackpressureState& backpressure);
  void next_round(BackpressureState& backpressure);
  void pass_untagged_receives(BackpressureState& backpressure);
  bool ask(BackpressureState& backpressure);
  bool ask_about(BackpressureState& backpressure, bool untagged);
  bool request_headers(BackpressureState& backpressure);
  std::uint32_t headers_to_request(const BackpressureState& backpressure) const;
  void not_held_here(Receive& receive);

  PeerStates& peer_states_;
  ControlMessages& control_messages_;
  Completions& completions_;
  Statistics& statistics_;
  Receives& receives_;
  UnexpectedMessages& unexpected_;
  ReturnedMessages& returned_;
  GiveOffer give_offer_;
  Slab<BackpressureState> slab_;
  IntrusiveList<BackpressureState, &BackpressureState::hook> between_rounds_;
};

}  // namespace sennit::messaging
