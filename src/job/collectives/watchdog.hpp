// Keeps a group's calls from waiting for longer than one peer timeout, however many members stop.
//
// A call notices a failure through its own transfers, and hears of others by notices. That is enough while at most one
// member is silent. The watchdog covers the rest, and acts only on calls that are still pending when the driver looks:
//
// - A call that waits for the tree exchange watches some more members, spread over the group. So a silent member is
//   found in time even if its neighbours in the tree are late, or stop too.
// - It also says so, and members that are late for the call pass that on, and watch as if they had made it. For those
//   that do not have the group yet, the nearest member before them watches. So every member is watched.
// - A watched member that has left may have finished the call. It has not if any member has yet to begin that. So its
//   departure is passed on to the members that the call waits for, and by them, until it meets one that is late.
// - A call that waits for data asks its senders whether the group has failed. A notice may have died with its carrier.
// - A member that has been silent for a whole timeout is not given a second one: it must answer a question promptly.
//   Nor is any other, if it still holds a buffer of a call that such a silence has failed.
// - A failed call whose sends do not end reminds their receivers, who refuse messages only while they remember why.
//
// Where the job's membership watches every rank, a call that waits for others to begin needs none of the first three,
// and gets no look.
//
// It also holds back the blame for a member that has closed or exited, which may have left because the group had
// failed. Only its neighbours in the tree are sure to have heard why, so the accusation goes to them for a verdict.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "job/collectives/channel.hpp"
#include "job/collectives/failure.hpp"

namespace sennit::collectives {

class Call;
class Communicator;
class Engine;
class FailureNotices;

class Watchdog final : public Listener {
 public:
  Watchdog(Communicator& group, Engine& engine);

  /// Call when a transfer has failed because its peer has left. The group then fails, for this reason or a better one.
  /// This may destroy calls.
  void accuse(const Failure& failure);
  /// Call when a member has been given up by a call that succeeds all the same. `failure` names the next call.
  void note_given_up(const Failure& failure);
  /// Call when a member has left, perhaps having finished the call. This may destroy calls.
  void note_departure(const Failure& failure);
  /// Call when it turns out that such a member cannot have finished the call. This may destroy calls.
  void note_left_early(const Failure& failure);
  /// Call when another member has long been waiting in this call.
  void note_awaited(Sequence sequence);
  /// Call when a member cannot watch others, because it does not have the group.
  void stand_in_for(Rank member);
  /// Call every `Engine::kLookPeriod` while `wants_looks`.
  void look();
  bool wants_looks() const;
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
  /// Whether others wait in a call that this rank has yet to make.
  bool is_late() const;
  /// The member that lies so many positions after this one, round the end.
  Rank member_ahead(std::uint32_t distance) const;
  void watch(Rank member);
  void watch_for(Sequence sequence);
  void watch_more_members();
  void ask_senders();

  Communicator& group_;
  Engine& engine_;
  FailureNotices& notices_;
  std::optional<Suspicion> accusation_, given_up_;

  std::optional<Sequence> in_exchange_;  ///< The call that `call_in_exchange` gave at the last look.
  unsigned looks_in_exchange_ = 0;       ///< How many looks in a row have found that call there.
  std::optional<Sequence> awaited_;      ///< The latest call that `watch_for` was given.
  bool watching_ = false;
  /// The distances of the members ahead that do not have the group, and how many in a row those are, from the next on.
  std::set<std::uint32_t> without_group_;
  std::uint32_t stands_in_for_ = 0;
  std::size_t watches_ = 0;           ///< How many of the watches have yet to end.
  std::optional<Failure> departed_;   ///< A member that has closed or exited, perhaps having finished the call.
  unsigned looks_since_failure_ = 0;  ///< How many of the looks have found the group failed. It wraps.
  unsigned looks_ = 0;                ///< How many looks there have been. It wraps.
};

}  // namespace sennit::collectives
