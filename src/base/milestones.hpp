// Moments that tie the clocks of a job's ranks together (P5).
//
// No rank leaves a barrier before all have entered it. So a packet that was sent some time after its sender left one
// was sent at least as long after its receiver entered that one. This bounds the age of an introduction however long
// the job took to join, or has run. journal/late-introductions.md has the reasons.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <mutex>
#include <optional>

#include "base/random.hpp"
#include "sennit/time.hpp"

namespace sennit {

/// A collective that nobody can finish before all ranks have begun it.
struct Milestone {
  static constexpr int kIdBits = 31;

  std::uint32_t id = 0;  ///< The same at every rank, and never 0.
  Time entered{};        ///< This rank had not begun it before then.
  Time left{};           ///< It had succeeded here by then.
};

/// The latest few of them. Any thread may use it.
class Milestones {
 public:
  /// `job` is a random number that all ranks share, and no other job does.
  explicit Milestones(std::uint64_t job) : job_(job) {}

  /// Call before the group's call with this number begins. Pass the result to `leave` if the call succeeds.
  Milestone enter(std::uint64_t group, std::uint64_t call, Time now) {
    constexpr std::uint64_t kIds = (std::uint64_t{1} << Milestone::kIdBits) - 1;
    const std::scoped_lock lock(mutex_);
    return entered_[count_++ % entered_.size()] = {static_cast<std::uint32_t>((mix(job_ + group) + call) % kIds + 1),
                                                   now};
  }
  void leave(const Milestone& entered, Time now) {
    const std::scoped_lock lock(mutex_);
    last_left_ = {entered.id, entered.entered, now};
  }

  std::optional<Milestone> last_left() const {
    const std::scoped_lock lock(mutex_);
    return last_left_;
  }
  /// When this rank entered it, unless that is forgotten or has never happened.
  std::optional<Time> entered_at(std::uint32_t id) const {
    const std::scoped_lock lock(mutex_);
    const auto found = std::ranges::find(entered_, id, &Milestone::id);
    return found != entered_.end() ? std::optional(found->entered) : std::nullopt;
  }

 private:
  const std::uint64_t job_;
  mutable std::mutex mutex_;
  std::array<Milestone, 16> entered_{};
  std::size_t count_ = 0;
  std::optional<Milestone> last_left_;
};

}  // namespace sennit
