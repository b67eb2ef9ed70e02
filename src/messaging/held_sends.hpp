#pragma once

#include <cstdint>
#include <vector>

#include "messaging/message_index.hpp"
#include "messaging/requests.hpp"

namespace sennit::messaging {

/// What a peer that makes us hold messages has asked about them.
struct HeldState {
  std::vector<Want> wants;       ///< Of this round.
  std::uint32_t answered = 0;    ///< How many of them.
  std::uint32_t round_size = 0;  ///< How many there will be.
  std::uint32_t round = 0;
  std::uint32_t refill_left = 0;
  Request* next_refill = nullptr;
  std::uint32_t id = 0;
  bool lent = false;

  std::uint32_t answers_due() const { return refill_left + static_cast<std::uint32_t>(wants.size()) - answered; }
};

/// The sender's half of push-back: it stands in for a receiver that has no room for our messages' headers, by matching
/// that receiver's wants against them. The other half, and the reasoning, are in arbiter.hpp.
///
/// Methods that take a notice return false if it is nonsense.
class HeldSends {
 public:
  HeldSends(Commons& commons, Requests& requests) : commons_(commons), requests_(requests), index_(requests.all()) {}

  bool take(Link& link, const Hold& notice);
  bool take(Link& link, const Kept& notice);
  bool take(Link& link, const Round& notice);
  bool take(Link& link, const Want& notice);
  bool take(Link& link, const Refill& notice);
  bool take(Link& link, const Release& notice);

  /// Holds a message that has just been announced.
  static void add(Link& link, Request& request);
  /// Moves a held message back among the announced, because the peer has answered it.
  void remove(Link& link, Request& request);

  static std::uint32_t answers_due(const Link& link) { return link.held ? link.held->answers_due() : 0; }
  /// The message to offer for the next answer that is due, or null if there is none. It is chosen only now, so that it
  /// is true of everything that precedes it in the stream.
  Request* next_offer(Link& link);

  /// Stops holding, if we do.
  void end(Link& link);

 private:
  Commons& commons_;
  Requests& requests_;
  Slab<HeldState> states_;
  MessageIndex<Request> index_;
};

}  // namespace sennit::messaging
