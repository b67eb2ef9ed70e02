// One rank's state for one group: who the members are, and the calls that are under way.
//
// Calls begin in the order in which they were made, which is the same on every member. When one of them fails, it and
// all later ones fail on every member, for good: the members can no longer know that their calls correspond.
#pragma once

#include <deque>
#include <memory>

#include "job/collectives/algorithms/one_machine.hpp"
#include "job/collectives/call.hpp"
#include "job/collectives/watchdog.hpp"

namespace sennit::collectives {

class Engine;

class Communicator {
 public:
  Communicator(Engine& engine, Context context, std::shared_ptr<const Layout> layout, Rank rank);
  Communicator(const Communicator&) = delete;
  ~Communicator();

  Context context() const { return context_; }
  const Layout& layout() const { return *layout_; }
  const std::shared_ptr<const Layout>& shared_layout() const { return layout_; }
  Rank rank() const { return rank_; }
  const ExchangeRole& exchange_role() const { return exchange_role_; }
  OneMachine& one_machine() { return one_machine_; }
  PostQueue& posts();
  ScratchPool& scratch();
  Watchdog& watchdog() { return watchdog_; }

  /// The sequence number of the first call that this rank has not finished, which it may not have made yet.
  Sequence oldest_sequence() const { return calls_.empty() ? next_sequence_ : calls_.front()->sequence(); }
  const std::optional<Failure>& failure() const { return failure_; }
  /// What a call of this rank threw, if that is why the group failed.
  const std::exception_ptr& exception() const { return exception_; }
  const std::deque<std::shared_ptr<Call>>& calls() const { return calls_; }
  Sequence next_sequence() const { return next_sequence_; }
  bool has_made(Sequence sequence) const { return sequence < next_sequence_; }
  /// A call that is made may have to wait for earlier ones, and has posted nothing until then.
  bool has_begun(Sequence sequence) const;
  bool idle() const { return calls_.empty(); }

  /// Makes the group's next call. If its arguments are wrong the group fails too, or the other members would wait for
  /// this rank for ever.
  std::shared_ptr<Call> start(const Collective& collective, CallOptions options);
  /// Fails the calls from `failure.sequence` on, and tells the other members, unless an earlier call has failed.
  void fail(const Failure& failure);
  /// Call when a buffered send fails after its call has counted it as sent. If the peer may be alive, the group fails.
  void send_was_lost(const Completion& completion);
  /// Fails the group, and ends its calls without waiting for their transfers. See `Engine::forget_transfers`.
  void forget_transfers();
  /// Acts on whatever has become of the calls: spreads a failure, retires calls, and begins those that waited.
  void settle();

 private:
  void record(const Failure& failure);
  /// Ends the call if the group's failure affects it.
  void abort(Call& call);
  /// Does that to so many of the oldest calls.
  void abort_calls(std::size_t most);

  Engine& engine_;
  Context context_;
  std::shared_ptr<const Layout> layout_;
  Rank rank_;
  OneMachine one_machine_;
  ExchangeRole exchange_role_;
  Sequence next_sequence_ = 0;
  /// The calls in order of their sequence numbers, from the oldest that is not done.
  std::deque<std::shared_ptr<Call>> calls_;
  std::optional<Failure> failure_;
  std::exception_ptr exception_;
  Watchdog watchdog_;
};

}  // namespace sennit::collectives
