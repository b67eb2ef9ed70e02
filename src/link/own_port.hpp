// Finds out whether this endpoint's own port is blocked while its neighbours' work.
//
// Only an exchange of its own can show that, and the process that 65,536 others wait for has no time for so many. But
// any other machine will do. So an endpoint that has had no answer of its own for a while pings its machine's
// *partner*: one process of the directory, and a different one for each machine. The port counts as blocked once a ping
// is unanswered although that process is known to have run since. That ends when anybody answers anything, or when
// nothing has been known of that process for half of the timeout.
//
// Invariant: a silence that the neighbours share never makes a port count as blocked.
#pragma once

#include <optional>
#include <utility>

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
  /// The process whose pong is awaited, if any.
  std::optional<Address> awaited() const { return ping_ ? std::optional(ping_->to) : std::nullopt; }
  /// Call at each check, before `judge`.
  void note_echoes(Time now) {
    if (std::exchange(has_new_echo_, false) || !ping_) echo_read_at_ = now;
  }
  /// Call with a pong that is too old to prove anything.
  void on_stale_pong() { has_new_echo_ = true; }
  /// Call with the latest time at which that process is known to have run. With a `read_lag` the pong may only be
  /// unread, unless no answer at all has been read for well over that long.
  void judge(Time alive_at, Duration read_lag, Time now);

  /// Call when the checks end.
  void forget() { ping_.reset(), blocked_since_ = kNever; }

  /// When the port last worked, if it counts as blocked. Otherwise `kNever`.
  Time blocked_since() const { return blocked_since_; }

  /// Packets within the machine prove nothing about those from outside, unless there are none.
  bool is_outside(const Address& peer) const { return peer.ip != own_.ip || !contact_ || contact_->ip == own_.ip; }

 private:
  struct Ping {
    Address to;
    Time since;  ///< When the first of the unanswered pings to that process left.
  };

  MachineState& state_;
  const Address own_;
  const paths::Directory* directory_;
  const Duration interval_;

  Time echoed_at_{};
  bool has_new_echo_ = false;  ///< Whether a new answer has been read since the last check.
  Time echo_read_at_{};        ///< The latest check that found so, or awaited no pong.
  Time overtaken_at_{};        ///< When a process last ran that had left our ping unanswered.
  Time blocked_since_ = kNever;
  std::optional<Ping> ping_;
  std::optional<Address> contact_, partner_;
  std::optional<std::uint32_t> partner_number_;  ///< The value of `partners_tried` that chose `partner_`,
  std::size_t directory_count_ = 0;              ///< and from among how many.
};

}  // namespace sennit::link
