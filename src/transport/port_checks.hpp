// Finds a path that has failed for one process alone, where its neighbours' proofs stand in for its own.
//
// Only an exchange of its own can show that, and it takes one every two fifths of a deadline to report the failure in
// time and yet outlast an outage. A hub can afford those while all is well, but not while it catches up after an outage
// or an overload. So they are made only while the traffic with the peer's machine is *calm*: it has had no trouble for
// a whole deadline. A peer is *singled out* if, in such a calm, a later question than ours has been answered and ours
// has not. Only then does its deadline count from our own proof, and before the deadline only then is it asked quickly.
//
// Invariant: silence that the neighbours share never brings a deadline forward.
#pragma once

#include <cstdint>
#include <map>

#include "sennit/address.hpp"
#include "sennit/time.hpp"
#include "transport/peer_table.hpp"

namespace sennit {

class PortChecks {
 public:
  using Machine = decltype(Address::ip);

  /// What is known of one peer, whose proofs may come from neighbours.
  struct Facts {
    Machine machine;
    Time own_proof;  ///< When the latest packet left this process that the peer has answered.
    Time proof;      ///< The same, for all who may vouch.
    Time asked;      ///< When this process last asked the peer, rounded down as proofs are.
    bool trouble;    ///< Whether answers are late or missing for all, or this machine is overloaded.
  };

  PortChecks(Duration deadline, std::uint64_t seed) : deadline_(deadline), seed_(seed) {}

  /// Decides whether the peer is singled out. Returns when it is to be asked, or `kNever` while a question is open.
  Time review(PeerIndex peer, const Facts& facts, Time now);
  /// The time from which the deadline of a peer that is singled out counts, or `kNever` for any other.
  Time singled_out_since(PeerIndex peer) const;
  /// Whether a question that was asked in the present calm has yet to be answered.
  bool is_open(PeerIndex peer) const { return open_.contains(peer); }
  /// Whether such a question is open beyond the deadline, as after a pause of ours. Its retries cannot wait until the
  /// peer is singled out.
  bool is_urgent(PeerIndex peer, Time now) const;
  void forget(PeerIndex peer) { open_.erase(peer); }
  void forget_machines() { calm_from_ = {}; }

 private:
  /// A question of our own that has yet to be answered.
  struct Check {
    Time since = kNever;  ///< Our last proof, or the start of the calm if that is later.
    Time asked;
    bool overtaken = false;
  };

  Duration deadline_;
  std::uint64_t seed_;
  std::map<Machine, Time> calm_from_;
  std::map<PeerIndex, Check> open_;
};

}  // namespace sennit
