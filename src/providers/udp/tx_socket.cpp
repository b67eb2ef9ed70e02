#include "providers/udp/tx_socket.hpp"

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "base/clock.hpp"

namespace sennit::udp {
namespace {

/// How long a full send buffer may go without shrinking before it counts as clogged. A burst is freed whole, and takes
/// 5 ms at 100 Mbit/s.
constexpr Duration kCloggedAfter = std::chrono::milliseconds(6);
/// The free bytes in the send buffer at which sending resumes. With less than two bursts, a nearly clogged buffer would
/// let the link idle.
constexpr int kEnoughRoom = 2 * kLargestArrival;

}  // namespace

void TxSocket::filled() {
  draining_ = true;
  last_bytes_ = queued_bytes();
  resume_bytes_ = std::max(last_bytes_ / 2, last_bytes_ - kEnoughRoom);
  last_change_ = now();
}

bool TxSocket::check_drain() {
  const int bytes = queued_bytes();
  if (bytes <= resume_bytes_) {
    draining_ = false;
  } else if (bytes != std::exchange(last_bytes_, bytes)) {
    last_change_ = now();
  } else if (now() - last_change_ >= kCloggedAfter) {
    draining_ = false;
    second_ = {};  // Closed first, to free the port. What it holds still leaves, if that machine answers after all.
    second_ = socket_.open_on_same_port();
    descriptor_ = second_ ? second_.get() : socket_.descriptor();
  }
  return !draining_;
}

int TxSocket::queued_bytes() const {
  int bytes = 0;
  ::ioctl(descriptor_, SIOCOUTQ, &bytes);
  return bytes;
}

}  // namespace sennit::udp
