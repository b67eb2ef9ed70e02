#include "reliable/congestion/path_room.hpp"

#include <algorithm>
#include <utility>

#include "reliable/congestion/xv.hpp"

namespace sennit::reliable {

std::size_t PathRoom::on_read(std::size_t bytes, Duration path_rtt, Time arrived, Time now) {
  if (arrived > backlog_at_) {
    backlog_at_ = now;
    was_full_ = std::exchange(backlog_, 0) > queue_bytes_;
  }
  backlog_ += bytes;
  // A socket holds more of merged packets than of single ones. What has lain in it together shows how much.
  queue_bytes_ = std::max(queue_bytes_, backlog_ * 3 / 4);

  const auto size = static_cast<double>(bytes);
  byte_time_ += size * static_cast<double>(path_rtt.count());
  round_rtt_ = std::max(round_rtt_, path_rtt);
  if (now - round_began_ > round_rtt_) {
    const Duration length = now - std::exchange(round_began_, now);
    on_the_wire_ = std::max(std::exchange(byte_time_, 0) / static_cast<double>(length.count()), XV(KEEP, 0) * on_the_wire_);
    round_rtt_ = {};
  }
  const bool is_full = backlog_ > queue_bytes_;
  // If all that was in flight has been dropped, the gap shows only in the answer to the next grant, or to a probe.
  if (is_full && room_ > size) full_until_ = was_full_ && XV(STAND, 1) ? Time{} : now + 3 * path_rtt;
  room_ = std::clamp(room_ + (is_full || was_full_ ? -size : size), 0.0, XV(GAIN, 2) * on_the_wire_);
  return static_cast<std::size_t>(room_);
}

}  // namespace sennit::reliable
