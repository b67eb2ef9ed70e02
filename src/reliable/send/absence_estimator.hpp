// Estimates how long the application will stay out of the library, from how long it stayed out the last few times that
// it left from the same place. Whatever is held back when it leaves is delayed by that much.
//
// The library cannot see the caller's code, but the operations that are pending tell places in a program apart well
// enough: "the third send since the last poll, with four receives posted", or "the last completion of a wait". So they
// index a small table of moving averages, as a branch predictor's table is indexed by address and history. In a job
// that moves in lock step one rank's wrong guess delays all, so an average rises quickly and decays slowly, and a place
// that has never been seen counts as a long absence. Places that share an entry thus err towards sending sooner, which
// is the safe side.
#pragma once

#include <algorithm>
#include <array>

#include <cstdint>
#include <utility>

#include "transport/transport.hpp"
#include "reliable/bundles/x.hpp"
namespace sennit::reliable {

class AbsenceEstimator {
 public:
  /// The longest absence that is recorded. After that long the progress thread takes over.
  static constexpr Duration kLongest = std::chrono::microseconds(400);

  struct Estimate {
    Duration absence{};
    bool posted = false;  ///< Whether the call that is ending has posted something to send.
    /// Whether a post at this place in the program is usually followed by another before the next poll.
    bool posts_again = false;
  };

  /// Call when the application enters the library to poll or to wait.
  void polling(Time now) {
    came_back(now);
    settle_last_post(false);
    place_ = nullptr;
    posts_in_run_ = 0;
  }

  /// Estimates how long the application, which is about to get control back, will stay away. It may be called
  /// repeatedly.
  Estimate leaving(const CallerState& state, Moment moment, Time now) {
    came_back(now);
    const std::uint32_t new_posts = state.posts - std::exchange(posts_seen_, state.posts);
    const std::size_t receives = state.receives % kCounts;
    if (moment == Moment::posting && new_posts != 0) {
      settle_last_post(true);
      posts_in_run_ = std::min<std::size_t>(posts_in_run_ + new_posts, kLongestRun);
      place_ = last_post_ = &after_post_[XV("XP",0) ? 0 : receives][posts_in_run_ - 1];
    } else if (place_ == nullptr) {
      place_ = &otherwise_[receives][std::min<std::size_t>(state.awaited_sends, kCounts - 1)];
    }
    return {place_->absence, place_ == last_post_, place_->posts_again > 0};
  }

  void left(Time now) {
    if (place_ != nullptr) left_at_ = std::min(left_at_, now);
  }

 private:
  static constexpr std::size_t kCounts = 8, kLongestRun = 32;
  static constexpr int kRise = 2, kDecay = 8;

  struct Place {
    std::chrono::duration<std::int32_t, std::nano> absence = kLongest / 4;
    /// Counts up when a post here is followed by another, and down when by a poll. It saturates at -1 and 2.
    std::int8_t posts_again = 0;
  };

  void came_back(Time now) {
    if (left_at_ == kNever) return;
    const Duration absence = std::min(now - std::exchange(left_at_, kNever), kLongest);
    place_->absence += (absence - place_->absence) / (absence > place_->absence ? kRise : XV("XD",8));
    place_ = nullptr;
    if (absence == kLongest) posts_in_run_ = 0;
  }

  void settle_last_post(bool posted_again) {
    if (Place* post = std::exchange(last_post_, nullptr)) {
      post->posts_again = static_cast<std::int8_t>(std::clamp(post->posts_again + (posted_again ? 1 : -1), -1, 2));
    }
  }

  std::array<std::array<Place, kLongestRun>, kCounts> after_post_;
  std::array<std::array<Place, kCounts>, kCounts> otherwise_;
  /// The table's entry for the place in the program from which the application is leaving, or has left. Null on its
  /// return.
  Place* place_ = nullptr;
  /// The table's entry for the latest post, kept until it is known whether a post or a poll follows it.
  Place* last_post_ = nullptr;
  Time left_at_ = kNever;
  std::size_t posts_in_run_ = 0;
  std::uint32_t posts_seen_ = 0;
};

}  // namespace sennit::reliable
