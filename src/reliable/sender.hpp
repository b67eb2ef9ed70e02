#pragma once

#include "reliable/links.hpp"

namespace sennit::reliable {

/// Works through the agenda. Small things for many peers share one call to the provider. Bulk goes one burst to a
/// call, so that arrivals are looked at in between and each burst bears the time at which it really left.
class Sender {
 public:
  Sender(Commons& commons, Links& links) : commons_(commons), links_(links) {}

  /// Returns whether more could be sent at once.
  bool run(Time now, Moment moment, bool arrivals_flowing);
  /// When `run` is next needed.
  Time next_deadline() const;
  /// The provider refuses packets for now.
  bool jammed() const { return jammed_; }

 private:
  void issue_grants(Time now);
  void serve_agenda(Time now, Moment moment);
  void serve_quick(Link& link, Time now, Moment moment);
  /// Whether all that the link has is acknowledgements, grants and receipts, and they are better sent later.
  bool answer_can_wait(const Link& link, const Backlog& backlog, Time now) const;
  [[gnu::noinline]] void give_turn(Link& link, std::size_t most_packets, Time now);
  bool blocked() const { return jammed_ || commons_.outbox.full(); }
  bool has_room() const;

  Commons& commons_;
  Links& links_;
  RunOfPosts run_of_posts_;
  Time retry_at_ = kNever;  ///< Set while the provider has no room, or holds memory that is wanted back.
  bool in_flurry_ = false;  ///< During this `run`.
  bool behind_ = false;     ///< Likewise: more has probably arrived, and the caller will look at once.
  bool jammed_ = false;
};

}  // namespace sennit::reliable
