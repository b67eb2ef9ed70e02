// Serves as a relay for other processes of the job. It keeps nothing about their sessions and never looks past the
// envelope.
//
// It is no reflector: it acts only on envelopes that were sealed for it with the job's key, and sends only to addresses
// in its own directory. What it forwards is marked so that nobody forwards it again. All that it sends for others comes
// out of one budget, and beyond that it drops, which the sender's congestion control sees as a full queue.
#pragma once

#include "base/rate_limit.hpp"
#include "paths/shared_state.hpp"

namespace sennit::paths {

class Relay {
 public:
  explicit Relay(SharedState& shared);

  /// `bytes` is the whole arrival, of which `envelope` is the start.
  void forward(const wire::Envelope& envelope, ConstBytes bytes, Time now);
  void answer_query(const Address& from, Time now);

  /// When others will probably have stopped relying on us.
  Time needed_until() const { return needed_until_; }

 private:
  bool may_send_to(const Address& address, Time now);

  SharedState& shared_;
  RateLimit budget_;
  Time needed_until_{};
  // The packets of a burst all have the same envelope, so it is sealed again only once.
  wire::Envelope::Sealed last_in_{}, last_out_{};
};

}  // namespace sennit::paths
