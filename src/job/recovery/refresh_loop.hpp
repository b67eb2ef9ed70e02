#pragma once

#include <optional>
#include <utility>

#include "base/clock.hpp"
#include "base/on_wait.hpp"
#include "sennit/endpoint.hpp"

namespace sennit::recovery {

/// Programs for 0.4 answer a `PeerFailed` by calling `Job::refresh` until it returns a rank, and others poll it while
/// they work. This tells the first kind: another rank has given up one of its collectives, and it has done no work
/// since.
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

 private:
  std::optional<Address> awaited_;
  std::optional<std::uint64_t> messages_;  ///< How many the endpoint had sent and received at `idle_since_`.
  Time idle_since_{};
};

}  // namespace sennit::recovery
