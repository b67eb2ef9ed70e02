// Finds out whether this endpoint's own port is blocked while its neighbours' work.
//
// Only an exchange of its own can show that, and the process that 65,536 others wait for has no time for so many. But
// any other machine will do. So an endpoint that has had no answer of its own for a while pings its machine's
// *partner*: one process of the directory, and a different one for each machine.
//
// Each padded echo from outside renews the port's *lease*. That lapses once a ping is unanswered although the machine
// has been answered since, by anybody and at any port. The port then counts as blocked until its next echo. Nothing
// need be known of the process that was pinged.
//
// Invariant: a silence that the neighbours share never makes a port count as blocked.
#pragma once

#include <optional>
#include <vector>

#include "base/random.hpp"
#include "link/machine_state.hpp"
#include "paths/directory.hpp"

namespace sennit::link {

class OwnPort {
 public:
  /// `directory` may be null. `interval` is the time between two checks.
  OwnPort(MachineState& state, const Address& own, const paths::Directory* directory, Duration interval)
      : state_(state), own_(own), directory_(directory), interval_(interval) {}

  /// Call when `peer` has answered a packet that left this port at `then`.
  void on_echo(const Address& peer, Time then);
  /// Call when `peer` has shown that it deals with us.
  void on_contact(const Address& peer) {
    if (is_outside(peer)) contact_ = peer;
  }
  /// The latest such peer, which is pinged where there is no partner.
  const std::optional<Address>& contact() const { return contact_; }

  /// The machine's partner, if there is one that has time for us. One that answers nobody is replaced.
  std::optional<Address> partner(Time now);
  /// Any process of the directory that is on another machine.
  std::optional<Address> draw(Random& random) const;
  bool has_recent_echo(Time now) const { return now - echoed_at_ <= interval_; }
  void on_ping(const Address& to, Time now);
  /// Call at each check. What has arrived after `read_until` may still be in the socket.
  void judge(Time read_until, Time now);

  /// Call when the checks end.
  void forget() { ping_.reset(), unanswered_.clear(), blocked_since_ = kNever; }

  /// When the port last worked, if it counts as blocked. Otherwise `kNever`.
  Time blocked_since() const { return blocked_since_; }

  /// Packets within the machine prove nothing about those from outside, unless there are none.
  bool is_outside(const Address& peer) const { return peer.ip != own_.ip || !contact_ || contact_->ip == own_.ip; }
  /// Whether the peer is on another machine. The launcher's relay has an address of its own, on loopback, and is not.
  bool is_remote(const Address& peer) const;

 private:
  struct Ping {
    Address to;
    Time since;  ///< When the first of the unanswered pings to that process left.
  };

  struct Departure {
    Time stamped;
    Time gone_by = kNever;  ///< The next check. A process may lose its core for seconds before it sends.
  };

  MachineState& state_;
  const Address own_;
  const paths::Directory* directory_;
  const Duration interval_;

  Time echoed_at_{};
  std::vector<Departure> unanswered_;  ///< Of the pings, to whichever process, that are later than any echo.
  std::optional<Ping> ping_;
  Time blocked_since_ = kNever;
  std::optional<Address> contact_, partner_;
  std::optional<std::uint32_t> partner_number_;  ///< The value of `partners_tried` that chose `partner_`,
  std::size_t directory_count_ = 0;              ///< and from among how many.
};

}  // namespace sennit::link
