// The transports of a domain's endpoints, and which of them each pass of progress polls.
//
// While there are few, a pass polls them all, with one exception: beside a busy transport, one that has long been quiet
// is polled only now and then. Choosing costs more than a look at shared memory does, so the choice is kept as a plan
// for the passes of the next microseconds. Where there are many transports, the quiet ones are
// parked: their descriptors and deadlines are watched together, at one system call for all. Only the parked ones are in
// the epoll set, because a socket pays for being in one with every packet.
//
// The invariant is that a transport is either awake, or parked with its descriptor and its next deadline watched; and
// that every transport with notes, or that holds something back, is in the plan.
#pragma once

#include <poll.h>

#include <array>
#include <functional>
#include <optional>
#include <unordered_map>
#include <vector>

#include "base/assert.hpp"
#include "base/file_descriptor.hpp"
#include "base/timer_heap.hpp"
#include "transport/transport.hpp"

namespace sennit::fabric {

class TransportPoller;

/// The descriptors of one sleep.
class PollList {
 public:
  static constexpr std::size_t kCapacity = 32;

  explicit PollList(int first) { add(first); }
  void add(int descriptor) {
    SENNIT_ASSERT(size_ < kCapacity);
    entries_[size_++] = {descriptor, POLLIN, 0};
  }
  /// Returns whether the first is readable.
  bool sleep_until(Time deadline);
  /// After a sleep.
  bool readable(std::size_t index) const { return entries_[index].revents != 0; }

 private:
  std::array<pollfd, kCapacity> entries_{};
  std::size_t size_ = 0;
};

/// A transport's membership in a `TransportPoller`.
class PolledTransport {
 public:
  enum class Cost : std::uint8_t { memory, system_call };
  /// Called when the transport or its client has thrown. It must destroy the transport.
  using OnFailure = std::function<void(Errc)>;

  PolledTransport(TransportPoller& set, Transport& transport, Cost cost, OnFailure on_failure);
  PolledTransport(const PolledTransport&) = delete;
  PolledTransport& operator=(const PolledTransport&) = delete;
  ~PolledTransport();

  Transport& transport() const { return transport_; }
  /// Whether the next pass, or else a new plan, is sure to look at it.
  bool in_pass() const { return planned_; }
  /// The transport, for whoever leaves it something to do: it is run at the next opportunity.
  inline Transport& noted();
  /// For whoever caught `bad_alloc` from the transport where the transport cannot be destroyed. It fails instead of
  /// running.
  void break_down() {
    broken_ = true;
    noted();
  }

 private:
  friend TransportPoller;

  TransportPoller& set_;
  Transport& transport_;
  const OnFailure on_failure_;
  const int descriptor_;
  const Cost cost_;
  bool awake_ = false;
  bool noted_ = false;
  bool broken_ = false;
  bool holding_ = false;  ///< It held something back when the caller last left.
  bool planned_ = false;
  Time last_traffic_{};
  Time next_poll_{};
  Time alarm_ = kNever;  ///< Its earliest entry among the set's alarms.
};

class TransportPoller {
 public:
  TransportPoller();

  /// Takes in what has arrived, and returns whether there was anything. For an `idle` caller, transports in memory are
  /// polled many times over while only they are busy, which notices a message sooner than whole passes would.
  bool receive(Time now, bool idle);
  /// Whether the last `receive` may have done more than look at memory.
  bool made_system_call() const { return made_system_call_; }
  /// Runs the transports that the last `receive` polled and those with notes. Returns whether more could be sent at
  /// once.
  bool transmit(Time now, Moment moment);
  /// Runs only the transports with notes. Returns whether anything is left for later.
  bool transmit_posted() {
    posts_waiting_ = 0;
    return any_unsent_ && transmit_unsent();
  }
  /// A post waits for those that follow. A long run still starts to leave, so that the receiver works meanwhile.
  void more_follows() {
    if (++posts_waiting_ % kMostPostsWaiting == 0) transmit_early();
  }
  /// Whether a transport that the last `transmit` ran wants another at once.
  bool holding_back(Time now) const;

  /// Adds the descriptors to sleep on, and returns when the next pass is due if they stay silent. Returns nothing if
  /// it is due now.
  std::optional<Time> prepare_to_sleep(Time now, PollList& watched);

  /// Calls `visit(transport)` for every transport, parked or not.
  template <class Visit>
  void for_each(Visit visit) const {
    for (const auto& [descriptor, polled] : by_descriptor_) visit(*polled);
  }

  /// After a pass that found nothing: the passes of the next moment leave out the transports that cost a system call.
  void rest_sockets(Time now) {
    if (now < sockets_rest_until_) return;
    sockets_rest_until_ = now + kSocketRest;
    drop_plan();
  }

  /// A fresh reading of the clock.
  Time read_clock();
  /// The last reading, unless that is more than a few milliseconds old. It is several times cheaper.
  [[gnu::noinline]] Time recent_time();
  /// Where the last reading is kept.
  const Time& clock() const { return clock_; }

 private:
  friend PolledTransport;

  static constexpr Duration kSocketRest = std::chrono::microseconds(2);  // A few times what an empty read costs.
  static constexpr unsigned kMostPostsWaiting = 16;
  static constexpr unsigned kPostsWorthASystemCall = 2 * kMostPostsWaiting;  ///< Once in a run.

  void drop_plan() { plan_until_ = Time{}; }
  [[gnu::noinline]] void plan(Time now);
  [[gnu::noinline]] void add_to_plan(PolledTransport& polled);
  bool receive_planned(Time now);
  [[gnu::noinline]] bool spin_on_planned(Time now);
  [[gnu::noinline]] bool transmit_on_socket(PolledTransport& polled, Time& now, Moment moment);
  [[gnu::noinline]] bool transmit_unsent();
  [[gnu::noinline]] void transmit_early();
  /// Lets a transport send what must not wait for the caller's return. Returns whether it would have gone on.
  bool transmit_and_leave(PolledTransport& polled, Time now, Moment moment);
  void unpark_ready(Time now);
  void park_quiet(Time now, Duration quiet_for);
  template <class Visit>
  void for_each_in(const std::vector<PolledTransport*>& transports, Visit visit);
  [[gnu::noinline, gnu::cold]] static void give_up(PolledTransport& polled);

  FileDescriptor epoll_;
  std::unordered_map<int, PolledTransport*> by_descriptor_;
  std::vector<PolledTransport*> awake_;  ///< With room for all, so that waking never allocates.
  std::vector<PolledTransport*> plan_;   ///< Those of them that a pass looks at. Likewise with room for all.
  TimerHeap<int> alarms_;                ///< The descriptors of parked transports, by deadline.
  Time clock_{};
  Time busy_until_{};  ///< Until then, some transport counts as busy.
  Time next_full_pass_{};
  Time sockets_rest_until_{};
  Time plan_until_{};
  unsigned posts_waiting_ = 0;
  bool made_system_call_ = false;
  bool any_unsent_ = false;  ///< Whether a transport may have notes, or be holding something back.
};

Transport& PolledTransport::noted() {
  noted_ = set_.any_unsent_ = true;
  if (!planned_) [[unlikely]] {
    set_.add_to_plan(*this);
  }
  return transport_;
}

}  // namespace sennit::fabric
