#pragma once

#include <cstdint>

#include "messaging/budget.hpp"
#include "messaging/commons.hpp"
#include "messaging/message_index.hpp"

namespace sennit::messaging {

/// Keeps messages that came before their receives, within two budgets. While the one for bytes lasts, a message is kept
/// with its eager part; after that only its header is, and the sender is advised to send no more than that. What
/// happens when the one for headers is spent is in arbiter.hpp.
class EarlyMessages {
 public:
  EarlyMessages(Commons& commons, const Settings& settings);

  /// How many more headers the peer may have kept.
  std::uint64_t header_allowance(const Link& link) const { return headers_.allowance(link.early.headers); }
  void reserve_headers(Link& link, std::uint32_t count);
  void release_headers(Link& link, std::uint32_t count);

  /// Keeps the header whatever its allowance. `first` is what has come of the eager part. Null without memory.
  Early* keep(Link& link, const Announcement& message, ConstBytes first);
  /// For a lean message that has arrived: lets the peer send eager parts again if they would not go to waste.
  void reconsider_advice(Link& link, const Announcement& message, bool matched);

  static Bytes landing(const Early& early) {
    return {early.payload + early.filled, early.message.eager - early.filled};
  }
  static void landed(Link& link, std::size_t size);

  /// The earliest unclaimed message that matches.
  Early* find(const Pattern& pattern) {
    if (arrived_.empty()) return nullptr;
    const auto any = [](const Early&) { return true; };
    if (pattern.source == kAnySource) return index_.earliest(arrived_, pattern, any);
    const Link* link = commons_.links.find(pattern.source);
    return link ? index_.earliest(link->early.unclaimed, pattern, any) : nullptr;
  }
  void remove(Link& link, Early& early);

  Claim claim(Link& link, Early& early);
  Early* find_claimed(Claim claim) const;
  /// For a claimed message that was `lost`.
  void forget(Early& early) { slab_.give_back(early); }

  /// Drops all of a peer's messages. Claims stay valid, and lead to the reason.
  void purge(Link& link, Errc reason);
  const Slab<Early>& all() const { return slab_; }

 private:
  bool keep_payload(Link& link, Early& early, ConstBytes first);
  std::byte* take_block(Link& link, std::size_t size);
  void drop_payload(Link& link, Early& early);
  void unlist(Link& link, Early& early);

  Commons& commons_;
  Slab<Early> slab_;
  IntrusiveList<Early, &Early::arrival_hook> arrived_;
  MessageIndex<Early> index_;
  FairBudget headers_;
  FairBudget bytes_;
  std::uint64_t claims_ = 0;
};

}  // namespace sennit::messaging
