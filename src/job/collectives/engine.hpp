// The collectives of one rank, over one channel. Like the messaging layer it does no I/O, reads no clock, starts no
// thread and takes no lock: its driver hands it completions, so the simulator runs the code that ships.
// docs/collectives.md has the whole picture.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <utility>

#include "base/memory_range.hpp"
#include "job/collectives/communicator.hpp"
#include "job/collectives/failure_notices.hpp"

namespace sennit::collectives {

/// What is known of the sends that no call waits for, since the driver last found them all delivered.
struct LooseSends {
  std::optional<Context> last_group;
  bool of_several_groups = false;
  bool may_be_stranded = false;  ///< Whether some may never be received, as when their group has failed.

  void note_call(Context group) { of_several_groups |= std::exchange(last_group, group).value_or(group) != group; }
};

/// Who finds a silent member that no transfer of a call is waiting for.
enum class Detector : std::uint8_t {
  watchdog,    ///< Each group's own, while its calls wait.
  membership,  ///< The job's monitors, which watch every rank anyway, and then end the epoch with all its calls.
};

class Engine {
 public:
  /// How often the driver should call `retry_notices` while `has_undelivered_notices`.
  static constexpr Duration kNoticeRetryPeriod = std::chrono::seconds(1);
  /// How often the driver should call `look` while `wants_looks`. Two looks are never closer together than this.
  static constexpr Duration kLookPeriod = std::chrono::milliseconds(200);

  /// Posts a few receives for notices of failure. When the engine is destroyed, the channel must have ended all
  /// transfers, or never run again.
  explicit Engine(Channel& channel, Detector detector = Detector::watchdog)
      : detector_(detector), posts_(channel), notices_(*this, channel, posts_) {}

  /// Makes this rank's state for a group, without sending anything. Every member gives the same context and layout, and
  /// its own rank. Throws `Error` if the context is in use.
  Communicator& add_group(Context context, std::shared_ptr<const Layout> layout, Rank rank);
  /// Removes the group, once the calls that are under way have ended.
  void remove_group(Communicator& group);
  Communicator* find(Context context);

  /// Starts a collective, which may be done already on return. Its buffers are the engine's until it is.
  std::shared_ptr<Call> start(Communicator& group, const Collective& collective, CallOptions options = {});
  /// Lets a call that was `held` begin.
  void release(Communicator& group, Call& call);
  /// Fails, on every member, the calls that this rank has not finished and all later ones.
  void abort(Communicator& group, Errc code = Errc::canceled);
  /// Aborts each group in which an unfinished call has an array in this range.
  void abort_calls_in(AddressRange range);
  void fail(Communicator& group, const Failure& failure);
  /// Fails every group that has one of these members, from the oldest call that this rank has not finished.
  void fail_groups_of_restarted(const std::set<Address>& members);
  /// Fails every group, on all its members, because this rank has begun to recover, or is leaving.
  void give_up_all(Errc code, Failure::Cause cause);
  /// Has `ring` called when a member's `give_up_all` reaches one of these groups. They take no calls, and a restart
  /// leaves them alone, so nothing else fails them.
  void set_alarm(std::vector<Context> groups, std::function<void()> ring) {
    alarm_groups_ = std::move(groups);
    alarm_ = std::move(ring);
  }
  /// Fails every group that has a call under way, because the endpoint's epoch has ended.
  void revoke_calls(Status revocation);
  /// Takes the completion of a transfer that was posted on the channel.
  void completed(const Completion& completion);
  /// Takes a deferred computation that has been run, and what it threw.
  void computed(const Computation& computation, std::exception_ptr exception);

  /// Whether no group has a call under way.
  bool idle() const { return calls_ == 0; }
  /// How many calls the groups hold, all together.
  std::size_t calls() const { return calls_; }
  LooseSends& loose_sends() { return loose_sends_; }

  /// Fails every group, when a completion has been lost. The channel must have ended all transfers and refuse new ones,
  /// and no completion may be passed on afterwards.
  void forget_transfers();

  bool sending_notices() const { return notices_.sending(); }
  bool has_undelivered_notices() const { return notices_.undelivered(); }
  std::size_t notice_backlog() const { return notices_.backlog(); }
  void retry_notices();

  /// Whether a call or a notice may need looking after. Only `look` makes it false.
  bool wants_looks() const { return wants_looks_; }
  /// Acts on calls and notices that are taking long. This is how the engine tells the time.
  void look();

 private:
  friend Communicator;
  friend FailureNotices;
  friend Watchdog;

  /// False if this rank is sure that it has never removed the group.
  bool may_have_removed(Context context) const;
  /// Whether this rank has begun the call, of a group that it has, has removed, or has yet to make.
  bool has_begun(Context context, Sequence sequence);
  /// Fails all groups, for a rank that cannot know which of them have failed elsewhere.
  void fail_all();
  /// Call when the group's last call or watch may have ended.
  void note_idle(Context group) {
    if (removed_.contains(group)) may_be_unused_.push_back(group);
  }
  void destroy_when_unused(Context group);
  void tidy();

  bool is_alarm(Context group) const { return std::ranges::count(alarm_groups_, group) != 0; }

  const Detector detector_;
  std::vector<Context> alarm_groups_;
  std::function<void()> alarm_;
  PostQueue posts_;
  ScratchPool scratch_;
  std::size_t calls_ = 0;
  std::deque<Context> past_groups_;         ///< The last of those that have been removed, the oldest first.
  std::map<Context, Sequence> calls_made_;  ///< For each of those.
  /// It posts receives into itself as it is made, so no member that can throw comes after it. An empty deque can.
  FailureNotices notices_;
  std::map<Context, Communicator> groups_;
  bool wants_looks_ = false;
  LooseSends loose_sends_;
  std::vector<Context> recently_removed_;
  std::set<Context> removed_;  ///< The groups that have been removed, and are destroyed once their calls have ended.
  std::vector<Context> may_be_unused_;  ///< Those of them that `tidy` must look at.
};

}  // namespace sennit::collectives
