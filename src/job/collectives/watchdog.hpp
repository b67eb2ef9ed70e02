// Keeps a group's calls from waiting for longer than one peer timeout, however many members stop.
//
// A call notices a failure through its own transfers, and hears of others by notices. That is enough while at most one
// member is silent. The watchdog covers the rest, and acts only on calls that are still pending when the driver looks:
//
// - A call that waits for the tree exchange watches some more members, spread over the group. So a silent member is
//   found in time even if its neighbours in the tree are late, or stop too.
// - A watched member that has left may have finished the call. It has not if any member has yet to begin that. So its
//   departure is passed on to the members that the call waits for, and by them, until it meets one that is late.
// - A call that waits for data asks its senders whether the group has failed. A notice may have died with its carrier.
// - A member that has been silent for a whole timeout is not given a second one: it must answer a question promptly.
//   Nor is any other, if it still holds a buffer of a call that such a silence has failed.
// - A failed call whose sends do not end reminds their receivers, who refuse messages only while they remember why.
//
// It also holds back the blame for a member that has closed or exited, which may have left because the group had
// failed. Only its neighbours in the tree are sure to have heard why, so the accusation goes to them for a verdict.
#pragma once

#include <optional>

#include "job/collectives/channel.hpp"
#include "job/collectives/failure.hpp"

namespace sennit::collectives {

class Call;
class Communicator;
class FailureNotices;

class Watchdog final : public Listener {
 public:
  Watchdog(Communicator& group, FailureNotices& notices) : group_(group), notices_(notices) {}

  /// Call when a transfer has failed because its peer has left. The group then fails, for this reason or a better one.
  /// This may destroy calls.
  void accuse(const Failure& failure);
  /// Call when a member has been given up by a call that succeeds all the same. `failure` names the next call.
  void note_given_up(const Failure& failure) { given_up_ = {failure}; }
  /// Call when a member has left, perhaps having finished the call. This may destroy calls.
  void note_departure(const Failure& failure);
  /// Call when it turns out that such a member cannot have finished the call. This may destroy calls.
  void note_left_early(const Failure& failure);
  /// Call every `Engine::kLookPeriod` while the group has calls.
  void look();
  /// Call when calls may have ended.
  void stop_watching_if_done();

  /// Whether a completion is still to come.
  bool busy() const { return watches_ != 0; }
  void forget_transfers() { watches_ = 0; }

 private:
  struct Suspicion {
    Failure failure;
    unsigned looks = 0;  ///< How many looks have found it undecided.
  };

  void completed(const Completion& completion) override;
  /// The oldest call that has not stopped, and that has yet to begin or lacks a message of the exchange; or null.
  const Call* call_in_exchange() const;
  bool is_in_exchange(Sequence sequence) const;
  void report_departure();
  void decide_accusation();
  void recheck_given_up();
  void take_buffers_back();
  void remind_receivers();
  void watch_more_members();
  void ask_senders();

  Communicator& group_;
  FailureNotices& notices_;
  std::optional<Suspicion> accusation_, given_up_;

  std::optional<Sequence> in_exchange_;  ///< The call that `call_in_exchange` gave at the last look.
  unsigned looks_in_exchange_ = 0;       ///< How many looks in a row have found that call there.
  bool watching_ = false;
  std::size_t watches_ = 0;           ///< How many of the receives by which members are watched have yet to end.
  std::optional<Failure> departed_;   ///< A member that has closed or exited, perhaps having finished the call.
  unsigned looks_since_failure_ = 0;  ///< How many of the looks have found the group failed. It wraps.
  unsigned looks_ = 0;                ///< How many looks there have been. It wraps.
};

}  // namespace sennit::collectives
