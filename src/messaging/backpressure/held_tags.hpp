#pragma once

#include "messaging/matching/envelope.hpp"

namespace sennit::messaging {

/// What the tags of the messages that we have forgotten of one peer have in common. It only grows while the peer is
/// held, so it may admit a pattern in vain, but never rules one out that matches.
class HeldTags {
 public:
  void add(const Envelope& envelope) {
    if (envelope.untagged) return;
    ones_ |= envelope.tag;
    zeros_ |= ~envelope.tag;
  }
  void admit_all() { ones_ = zeros_ = ~Tag{0}; }
  bool may_match(const Pattern& pattern) const {
    const Tag seen = (pattern.tag & ones_) | (~pattern.tag & zeros_);
    return pattern.untagged || (seen | pattern.ignore) == ~Tag{0};
  }

 private:
  Tag ones_ = 0, zeros_ = 0;  ///< The bits that have been 1 in any tag, and those that have been 0.
};

}  // namespace sennit::messaging
