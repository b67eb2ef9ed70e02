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
  /// Sleeps until a descriptor is readable or the deadline has passed. Returns whether the first descriptor is
  /// readable.
  bool sleep_until(Time deadline);
  /// Whether the descriptor at this index was readable when the last sleep ended.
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
  /// Whether the transport is in the poller's present plan, so that the next pass is sure to run it.
  bool in_pass() const { return planned_; }
  /// Returns the transport to a caller that is leaving it work, and makes sure that it is run at the next opportunity.
  inline Transport& noted();
  /// Makes the transport fail at its next turn. Call it on catching `bad_alloc` from the transport where it cannot be
  /// destroyed at once.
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
  bool holding_ = false;  ///< Whether the transport held something back when the application last got control.
  bool planned_ = false;
  Time last_traffic_{};
  Time next_poll_{};
  Time alarm_ = kNever;  ///< The time of this transport's earliest entry among the poller's alarms, or `kNever`.
};

class TransportPoller {
 public:
  TransportPoller();

  /// Takes in what has arrived, and returns whether there was anything. For an `idle` caller, transports in memory are
  /// polled many times over while only they are busy, which notices a message sooner than whole passes would.
  bool receive(Time now, bool idle);
  /// Whether the last `receive` may have done more than look at memory.
  bool made_system_call() const { return made_system_call_; }
  /// Until when the latest arrival, whichever thread took it in, makes some transport count as busy.
  Time busy_until() const { return busy_until_; }
  /// Lets the transports send that the last `receive` polled or that have been left work. Returns whether more could be
  /// sent at once.
  bool transmit(Time now, Moment moment);
  /// Lets only the transports send that have been left work.
  void transmit_posted() {
    posts_waiting_ = 0;
    if (any_unsent_) transmit_unsent();
  }
  /// Counts a post that waits for those that follow. A long run of them still starts to leave, so that the receiver
  /// works meanwhile.
  void more_follows() {
    if (++posts_waiting_ % kMostPostsWaiting == 0) transmit_early();
  }

  /// Adds the descriptors to sleep on, and returns when the next pass is due if they stay silent. Returns nothing if
  /// it is due now.
  std::optional<Time> prepare_to_sleep(Time now, PollList& watched);

  /// Leaves the transports that cost a system call out of the passes of the next two microseconds. Call it after a pass
  /// that found nothing.
  void rest_sockets(Time now) {
    if (now >= sockets_rest_until_) begin_rest(now, kSocketRest);
  }
  /// The same, but only if all have long been quiet, and then for up to 20 microseconds. Work for one ends any rest.
  void rest_quiet_sockets(Time now) {
    if (now >= sockets_rest_until_ && now > busy_until_) begin_rest(now, Duration::zero());
  }

  /// A fresh reading of the clock.
  Time read_clock();
  /// The last reading of the clock, renewed if it is more than a few milliseconds old. It is several times cheaper than
  /// `read_clock`.
  [[gnu::noinline]] Time recent_time();
  /// The last reading of the clock. The reference stays valid, and follows later readings.
  const Time& clock() const { return clock_; }

 private:
  friend PolledTransport;

  static constexpr Duration kSocketRest = std::chrono::microseconds(2);  // A few times what an empty read costs.
  static constexpr unsigned kMostPostsWaiting = 16;
  /// How many posts of one run must be waiting before sending early is worth a system call. That happens once in a run.
  static constexpr unsigned kPostsWorthASystemCall = 2 * kMostPostsWaiting;

  void drop_plan() { plan_until_ = Time{}; }
  [[gnu::noinline]] void plan(Time now);
  [[gnu::noinline]] void begin_rest(Time now, Duration at_least);
  [[gnu::noinline]] void add_to_plan(PolledTransport& polled);
  bool receive_planned(Time now);
  [[gnu::noinline]] bool spin_on_planned(Time now);
  [[gnu::noinline]] bool transmit_on_socket(PolledTransport& polled, Time& now, Moment moment);
  [[gnu::noinline]] void transmit_unsent();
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
  /// The transports that are not parked. It has capacity for all, so that waking one never allocates.
  std::vector<PolledTransport*> awake_;
  /// The awake transports that a pass polls, until `plan_until_`. It has capacity for all.
  std::vector<PolledTransport*> plan_;
  TimerHeap<int> alarms_;  ///< The descriptors of parked transports, by deadline.
  Time clock_{};
  /// Until when some transport counts as busy, so that long quiet ones are polled only now and then.
  Time busy_until_{};
  Time next_full_pass_{};
  Time sockets_rest_until_{};
  Time plan_until_{};
  unsigned posts_waiting_ = 0;
  bool made_system_call_ = false;
  bool any_unsent_ = false;  ///< Whether some transport may have been left work, or be holding something back.
};

Transport& PolledTransport::noted() {
  noted_ = set_.any_unsent_ = true;
  if (!planned_) [[unlikely]] {
    set_.add_to_plan(*this);
  }
  return transport_;
}

}  // namespace sennit::fabric
