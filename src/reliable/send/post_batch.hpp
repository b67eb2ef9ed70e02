#pragma once

#include <cstdint>

#include "sennit/time.hpp"

namespace sennit::reliable {

/// Posts that come one upon another, while the caller neither looks for completions nor goes off to compute. Within a
/// run another post is likely, so this one may wait for it.
class PostBatch {
 public:
  /// The last of the posts that somebody keeps track of: all of them, or those to one peer.
  struct Latest {
    Time at{};
    std::uint32_t run = 0;
  };

  /// Makes a post the latest, and returns whether it continues a run with the one before.
  bool extend(Latest& latest, Time now) const {
    const bool continues = latest.run == number_ && now - latest.at < kLongestGap;
    latest = {now, number_};
    return continues;
  }
  /// The caller has done something else than post.
  void end() { ++number_; }

 private:
  static constexpr Duration kLongestGap = std::chrono::microseconds(200);

  std::uint32_t number_ = 1;
};

}  // namespace sennit::reliable
