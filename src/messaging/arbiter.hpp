// The receiver's half of push-back, for when there is no room even for a message's header.
//
// We forget the message and tell its sender to hold it, along with each later one that we do not answer. The sender
// still announces every new message once, so nothing is stuck behind the held ones. Order (P2) rests on one invariant:
//
//   No receive that was posted before the peer's mark, `cleared`, matches any message of that peer that we forgot.
//
// So a new message may go to a receive before the mark; any other we forget too. To move the mark, we send the receives
// after it as wants, in order, a round at a time. The sender answers each with its earliest match or with none. An
// offer is accepted unless its receive has gone meanwhile, or a message that we took meanwhile may be the very one
// offered. Then the rest of the round is void, since it assumed otherwise, and we ask again. Each void round is paid
// for by an older receive being matched or canceled, so every receive is reached.
//
// When there is room again, a refill has the earliest held messages announced anew, to be treated as any others. It
// is only for speed: wants alone would deliver everything. Once nothing is forgotten, the sender is released.
#pragma once

#include <cstdint>
#include <vector>

#include "messaging/early_messages.hpp"
#include "messaging/receives.hpp"

namespace sennit::messaging {

/// What we know of a peer that we make hold messages. It does not grow with their number.
struct Holding {
  /// A receive that may be gone, and its place taken by another, by the time that the answer comes.
  struct Asked {
    Receive* receive;
    std::uint64_t order;
  };

  ListHook<Holding> hook;  ///< Linked while no round is under way.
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

class Arbiter {
 public:
  Arbiter(Commons& commons, Receives& receives, EarlyMessages& early)
      : commons_(commons), receives_(receives), early_(early) {}

  /// Forgets a message that matches no receive, and begins to hold its sender.
  void hold(Link& link, std::uint32_t message_id);
  /// A new message from a held peer has been matched, or else is forgotten.
  void announced(Link& link, bool matched);

  /// How many peers may hold a message from this source.
  std::uint32_t holders(PeerIndex source) const;
  void receive_posted(PeerIndex source) {
    if (!resting_.empty()) wake_for(source);
  }
  /// One of this peer's early messages has made room.
  void header_freed(Link& link) {
    if (!resting_.empty()) offer_room(link);
  }

  // Answers. Each must be due.

  static bool answer_due(const Link& link) { return link.holding && link.holding->answers_due != 0; }
  /// The receive that an offer for the next want goes to, or null if the offer must be declined.
  static Receive* wanting(const Link& link);
  void offer_accepted(Link& link, bool taken);
  void offer_declined(Link& link);
  void nothing_offered(Link& link);
  void refilled(Link& link);

  /// Stops holding the peer, if we do, without telling it.
  void end(Link& link);

 private:
  static const Holding::Asked& next_asked(const Holding& holding) {
    return holding.asked[holding.asked.size() - holding.answers_due];
  }
  static Receive* still_posted(const Holding::Asked& asked);

  Link& link_of(const Holding& holding) const { return *commons_.links.find(holding.peer); }
  void wake_for(PeerIndex source);
  void offer_room(Link& link);
  void wake(Holding& holding);
  void answered(Holding& holding);
  void next_round(Holding& holding);
  bool ask(Holding& holding);
  bool refill(Holding& holding);
  std::uint32_t refill_size(const Holding& holding) const;
  void not_held_here(Receive& receive);

  Commons& commons_;
  Receives& receives_;
  EarlyMessages& early_;
  Slab<Holding> slab_;
  IntrusiveList<Holding, &Holding::hook> resting_;
};

}  // namespace sennit::messaging
