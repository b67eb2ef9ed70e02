// A trial of the rival designs to grants, chosen by the variable TRIAL:
//   window  each sender keeps a delay-based window, which goes below one packet by pacing; grants are ignored
//   both    that window and grants
//   delay   grants, whose budget shrinks on delay as well as on loss
#pragma once

#include <algorithm>
#include <cstdlib>
#include <string_view>

#include "base/random.hpp"

namespace sennit::reliable {

inline bool trial(std::string_view name) {
  static const std::string_view chosen = std::getenv("TRIAL") ? std::getenv("TRIAL") : "";
  return chosen == name;
}
inline bool window_trial() { return trial("window") || trial("both"); }

struct DelayWindow {
  static constexpr double kPacketBytes = 1448;
  static constexpr Duration kTarget = std::chrono::microseconds(110);

  void sample(Duration round_trip, double acknowledged_bytes, Time now) {
    const double acknowledged = acknowledged_bytes / kPacketBytes;
    if (round_trip < kTarget) {
      packets += packets >= 1 ? acknowledged / packets : 0.1 * packets * acknowledged;
    } else {
      shrink(std::max(0.5, 1 - 0.8 * (round_trip - kTarget) / round_trip), round_trip, now);
    }
  }
  void shrink(double factor, Duration round_trip, Time now) {
    if (now - shrunk_at < round_trip) return;
    shrunk_at = now;
    packets = std::max(0.001, packets * factor);
  }
  Duration pause(Duration round_trip, Random& random) const {
    return Duration(static_cast<std::int64_t>(round_trip.count() * (1 / packets - 1) * (0.5 + random.fraction())));
  }

  double packets = 4;
  Time shrunk_at{};
  Time opens_at = kNever;
  std::uint64_t limit = 0, grant = 0;
};

}  // namespace sennit::reliable
