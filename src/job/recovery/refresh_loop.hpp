#pragma once

#include <optional>
#include <utility>

#include "base/clock.hpp"
#include "base/on_wait.hpp"
#include "sennit/endpoint.hpp"

namespace sennit::recovery {

/// Programs for 0.4 answer a `PeerFailed` by calling `Job::refresh` until it returns a rank, and others poll it while
/// they work. This tells the first kind: another rank has given up one of its collectives, and it has done no work
/// since. Or an exception has closed a region that it accessed. A pool of workers can go on after that, and wait long
/// for a result. So the thread must then have made no other call at all since its next `refresh`.
class RefreshLoop {
 public:
  void begin(const Address& member_that_gave_up) {
    awaited_ = member_that_gave_up;
    messages_.reset();
  }

  /// Call when `refresh` has found no restart. Returns that member, once, when the endpoint has been idle for so long.
  std::optional<Address> take_awaited(Endpoint& endpoint, Duration patience) {
    if (!awaited_ || InOnWait::this_thread()) return std::nullopt;
    const Statistics counts = endpoint.statistics();
    const std::uint64_t messages = counts.messages_sent + counts.messages_received;
    if (std::exchange(messages_, messages) != messages) idle_since_ = now();
    return now() - idle_since_ >= patience ? std::exchange(awaited_, std::nullopt) : std::nullopt;
  }

  /// Call when `refresh` has found no restart, and its thread has made other calls since the last one. `owner` is a
  /// member whose region has refused an access meanwhile.
  void after_other_calls(const std::optional<Address>& owner) {
    owner_ = owner;
    alone_since_ = now();
  }
  /// Call instead if it has made none. Returns that owner, once, when that has lasted so long.
  std::optional<Address> take_owner(Duration patience) {
    return now() - alone_since_ >= patience && !InOnWait::this_thread() ? std::exchange(owner_, std::nullopt)
                                                                        : std::nullopt;
  }

 private:
  std::optional<Address> owner_;
  Time alone_since_{};  ///< Since when `refresh` has been the thread's only call.
  std::optional<Address> awaited_;
  std::optional<std::uint64_t> messages_;  ///< How many the endpoint had sent and received at `idle_since_`.
  Time idle_since_{};
};

}  // namespace sennit::recovery
