// The transports of a domain's endpoints, and which of them each pass of progress polls.
//
// While there are few, every pass polls them all. The exception is a transport whose polling costs a system call: while
// it is quiet and another is busy, it is polled only now and then. Where there are many transports, the quiet ones are
// parked: their descriptors and deadlines are watched together, at one system call for all. Only the parked ones are in
// the epoll set, because a socket pays for being in one with every packet.
//
// The invariant is that a transport is either awake, or parked with its descriptor and its next deadline watched.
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
  bool polled_ = false;   ///< In this pass.
  Time last_traffic_{};
  Time next_poll_{};
  Time alarm_ = kNever;  ///< Its earliest entry among the set's alarms.
};

class TransportPoller {
 public:
  TransportPoller();

  /// Takes in what has arrived, and returns whether there was anything.
  bool receive(Time now);
  /// Whether the last `receive` may have done more than look at memory.
  bool made_system_call() const { return made_system_call_; }
  /// For a caller with nothing to do. If only transports in memory are busy, it polls the last that had traffic many
  /// times over, which notices a message sooner than whole passes would. Returns whether one came.
  bool spin_on_busiest(Time now);
  /// Runs the transports that the last `receive` polled and those with notes. Returns whether more could be sent at
  /// once.
  bool transmit(Time now, Moment moment);
  /// Runs only the transports with notes. Returns whether anything is left for later.
  bool transmit_posted();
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
    if (now >= sockets_rest_until_) sockets_rest_until_ = now + kSocketRest;
  }

  /// A fresh reading of the clock.
  Time read_clock();
  /// The last reading, unless that is more than a few milliseconds old. It is several times cheaper.
  Time recent_time();
  /// Where the last reading is kept.
  const Time& clock() const { return clock_; }

 private:
  friend PolledTransport;

  static constexpr Duration kSocketRest = std::chrono::microseconds(2);  // A few times what an empty read costs.
  static constexpr unsigned kMostPostsWaiting = 16;
  static constexpr unsigned kPostsWorthASystemCall = 2 * kMostPostsWaiting;  ///< Once in a run.

  void transmit_early();
  /// Lets a transport send what must not wait for the caller's return. Returns whether it would have gone on.
  bool transmit_and_leave(PolledTransport& polled, Time now, Moment moment);
  void wake(PolledTransport& polled);
  void unpark_ready(Time now);
  void park_quiet(Time now, Duration quiet_for);
  template <class Visit>
  void for_each_awake(Visit visit);

  FileDescriptor epoll_;
  std::unordered_map<int, PolledTransport*> by_descriptor_;
  std::vector<PolledTransport*> awake_;  ///< With room for all, so that waking never allocates.
  TimerHeap<int> alarms_;                ///< The descriptors of parked transports, by deadline.
  Time clock_{};
  Time busy_until_{};  ///< Until then, some transport counts as busy.
  Time next_full_pass_{};
  Time sockets_rest_until_{};
  PolledTransport* last_busy_ = nullptr;
  unsigned posts_waiting_ = 0;
  bool made_system_call_ = false;
};

Transport& PolledTransport::noted() {
  noted_ = true;
  if (!awake_) [[unlikely]] {
    set_.wake(*this);
  }
  return transport_;
}

}  // namespace sennit::fabric
