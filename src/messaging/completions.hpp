#pragma once

#include <cstdint>
#include <utility>

#include "messaging/sink.hpp"
#include "sennit/time.hpp"
#include "transport/observer.hpp"

namespace sennit::messaging {

/// The unit in which the ages of operations are kept: about a millisecond, so that 32 bits wrap after 52 days.
inline constexpr Duration kAgeUnit{1 << 20};

/// Tells the sink, and any observer, when operations begin and end. It also counts those that a close cancels.
class Completions {
 public:
  explicit Completions(Sink& sink) : sink_(sink) {}

  /// Sets the clock from which operations take their ages, and the observer, which may be null.
  void observe(const Time& clock, OperationObserver* observer) {
    clock_ = &clock;
    observer_ = observer;
  }
  bool observed() const { return observer_ != nullptr; }

  /// Marks the endpoint as closing, and returns whether it was not before.
  bool begin_close() { return !std::exchange(closing_, true); }
  /// Whether the endpoint is closing, so that no new operation may begin.
  bool closing() const { return closing_; }
  std::uint64_t canceled_by_closing() const { return canceled_by_closing_; }

  /// Hands a completion to the sink, unless it is the success of a quiet operation that has no counter.
  void report(Completion& completion, PeerIndex peer, Counter* counter, bool quiet) {
    const bool enqueue = !quiet || !completion.status.ok();
    if (closing_ && completion.status == Errc::canceled) ++canceled_by_closing_;
    if (enqueue || counter) sink_.completed(completion, peer, counter, enqueue);
  }

  /// See `Sink::enqueue_success`. It stands for `note_end` too.
  Completion* enqueue_success(PeerIndex peer, Operation operation) {
    return observer_ == nullptr ? sink_.enqueue_success(peer, operation) : nullptr;
  }

  /// The time, in wrapping units of `kAgeUnit`.
  std::uint32_t stamp() const {
    return static_cast<std::uint64_t>(clock_->time_since_epoch().count()) / kAgeUnit.count();
  }

  void note_beginning(OperationSlot operation) const {
    if (observer_ != nullptr) [[unlikely]] {
      observer_->began(operation);
    }
  }
  void note_end(OperationSlot operation, const Completion& completion, PeerIndex peer) const {
    if (observer_ != nullptr) [[unlikely]] {
      observer_->ended(operation, completion, peer);
    }
  }

 private:
  Sink& sink_;
  const Time* clock_ = &kNever;  ///< The caller's rough clock, read only to tell the ages of pending operations.
  OperationObserver* observer_ = nullptr;
  bool closing_ = false;
  std::uint64_t canceled_by_closing_ = 0;
};

}  // namespace sennit::messaging
