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

  /// A closing endpoint takes on nobody new. It stays for a moment if it has been relaying, since the others may have
  /// nobody else.
  void begin_close() { closing_ = true; }
  bool lingers() const { return closing_ && needed_until_ != kNever; }
  void run(Time now);
  Time next_deadline() const { return needed_until_; }

 private:
  bool may_send_to(const Address& address, Time now);
  bool admits_search(const Address& destination, Time now);

  SharedState& shared_;
  RateLimit budget_;
  Time needed_until_ = kNever;  ///< When others will probably have stopped relying on us, if they do.
  Time leave_by_ = kNever;
  bool closing_ = false;
  // The packets of a burst all have the same envelope, so it is sealed again only once.
  wire::Envelope::Sealed last_in_{}, last_out_{};
};

}  // namespace sennit::paths
