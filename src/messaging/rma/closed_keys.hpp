// Why a job's rank refuses the key of a region that it has closed.
//
// A rank that leaves `main` closes its regions before its job. Those who access them must then get a peer's failure,
// from which they recover, and a stale key must give `bad_key`. The closing does not show which it is. So the refusal
// is *in doubt*, and is held back, until the owner has gone on or has left. See journal/ways-of-leaving.md.
#pragma once

#include <cstdint>
#include <vector>

#include "sennit/memory_region.hpp"
#include "sennit/status.hpp"

namespace sennit::messaging {

class ClosedKeys {
 public:
  /// Stands for a refusal that is in doubt. No peer is sent it.
  static constexpr Errc kInDoubt = Errc::try_again;
  /// Sent in place of `revoked` for a write or atomic that an exit has stopped. Its initiator must bar fences, as it
  /// must not for an owner that lives on.
  static constexpr Errc kRevokedByExit = Errc::peer_closed;
  enum class Cause : std::uint8_t { program, exception, exit };

  /// Call as each epoch of a job begins. Until the first, every refusal is `bad_key`.
  void begin_epoch(bool nobody_was_lost);
  /// Says that the program is written to recover, so that a needless recovery is the smaller harm.
  void set_recoverable() { is_recoverable_ = true; }
  /// Whether a doubt that the owner does not end gives `revoked`.
  bool presumes_failure() const { return is_recoverable_ && !has_raised_false_alarm_; }
  /// A rank that is leaving opens no region. It also makes room for the keys of so many, since `add` must not throw.
  void region_opens(std::size_t regions);
  void add(RegionKey key, Cause cause);

  // Each of these ends the doubt.
  void owner_goes_on();
  void owner_leaves();
  void owner_stays_away();

  Errc refusal_of(RegionKey key) const;
  /// What has become of the refusals that were in doubt. It is `kInDoubt` for as long as they are.
  Errc verdict() const;
  bool in_doubt() const { return verdict_ == kInDoubt; }
  bool has_reported_failure() const { return has_reported_failure_; }
  /// The refusal of a region that an exit has put out of reach.
  Errc refusal_at_exit() const { return is_in_job_ ? Errc::revoked : Errc::bad_key; }

 private:
  struct Closed {
    RegionKey key;
    bool shows_failure;  ///< If not, `verdict_` applies.
  };

  std::vector<Closed> closed_;  ///< The keys that were closed in this epoch, and since the last was opened.
  Errc verdict_ = Errc::bad_key;
  bool is_in_job_ = false, is_recoverable_ = false, has_left_ = false;
  mutable bool has_reported_failure_ = false;  ///< Whether a key has been refused as `revoked` in this epoch.
  /// Whether such a refusal has led to a recovery in which nobody was lost, and no rank has been lost since. Only a
  /// true departure then gives `revoked`, so that a stale key cannot make the job recover for ever.
  bool has_raised_false_alarm_ = false;
};

}  // namespace sennit::messaging
