// Serves as a relay for other processes of the job. It keeps nothing about their sessions and never looks past the
// envelope.
//
// It is no reflector: it acts only on envelopes that were sealed for it with the job's key, and sends only to addresses
// in its own directory. What it forwards is marked so that nobody forwards it again. All that it sends for others comes
// out of one budget, and beyond that it drops, which the sender's congestion control sees as a full queue.
#pragma once

#include <map>

#include "base/rate_limit.hpp"
#include "paths/client.hpp"
#include "paths/machine_notes.hpp"
#include "paths/options.hpp"
#include "paths/peer_paths.hpp"
#include "paths/relay_pool.hpp"
#include "sennit/statistics.hpp"
#include "wire/envelope.hpp"
#include "wire/exit_notice.hpp"

namespace sennit::paths {

class Relay {
 public:
  /// `relay_pool` is null if detours are off, and nothing is then forwarded.
  Relay(const Options& options, Client& client, const wire::EnvelopeKey& key, PeerPaths& peers, MachineNotes& notes,
        RelayPool* relay_pool, Statistics& statistics);

  /// Passes a packet on to the destination that its envelope names. `bytes` is the whole packet, including that
  /// envelope.
  void forward(const wire::Envelope& envelope, ConstBytes bytes, Time now);
  /// Does the same for a packet that our own key does not open. Returns false unless one of the `Guests` asks for that.
  bool forward_for_guest(Bytes bytes, Time now);
  /// Call with a verified notice of an exit. The next who asks for a packet to be relayed there is sent it.
  void take_notice(const Address& exited, ConstBytes notice);

  /// Call when the endpoint begins to close. If it has been relaying it stays for a moment, since the others may have
  /// no other relay.
  void begin_close() { closing_ = true; }
  bool lingers() const { return closing_ && needed_until_ != kNever; }
  void run(Time now);
  Time next_deadline() const { return needed_until_; }

 private:
  bool admits(const wire::Envelope& envelope, bool is_listed, Time now);
  bool admits_search(const Address& destination, Time now);
  wire::Envelope::Sealed seal_onward(const wire::Envelope& envelope, const wire::EnvelopeKey& key) const;
  void pass_on(const wire::Envelope& envelope, const wire::Envelope::Sealed& onward, ConstBytes bytes, Time now);

  const Options& options_;
  Client& client_;
  const wire::EnvelopeKey& key_;
  PeerPaths& peers_;
  MachineNotes& notes_;
  RelayPool* relay_pool_;
  Statistics& statistics_;
  RateLimit budget_;
  /// When the processes that we relay for will probably have stopped needing us, or `kNever` if there are none.
  Time needed_until_ = kNever;
  Time leave_by_ = kNever;
  bool closing_ = false;
  std::map<Address, wire::ExitNotice::Packet> notices_;
  // The packets of a burst all have the same envelope, so it is sealed again only once.
  wire::Envelope last_in_;
  wire::Envelope::Sealed last_out_{};
};

}  // namespace sennit::paths
