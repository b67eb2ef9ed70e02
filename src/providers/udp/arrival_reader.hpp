#pragma once

#include <sys/socket.h>

#include <array>
#include <ctime>

#include "base/socket_address.hpp"
#include "base/wall_clock.hpp"
#include "providers/udp/arrival_clock.hpp"
#include "providers/udp/socket.hpp"

namespace sennit::udp {

/// Reads packets from the kernel, many to a call, with their source, their time of arrival, and their size if the
/// kernel merged them.
class ArrivalReader {
 public:
  static constexpr std::size_t kBatch = 8;

  /// Of the readers of one socket that work at the same time, only one may read bounces.
  explicit ArrivalReader(const Socket& socket, bool reads_bounces = true);
  ArrivalReader(const ArrivalReader&) = delete;

  /// Cuts `space` into slots of `kLargestArrival`, reads an arrival into each while any wait, and returns the count.
  std::size_t read(Bytes space, std::span<Arrival> arrivals);
  /// Call with the receiver of each send, since the next packet is likely to be its reply.
  void expect_from(const Address& peer) {
    if (!spares_.empty()) likely_socket_ = spares_.socket_for(peer);
  }

 private:
  /// What a message points to.
  struct MessageStorage {
    SocketAddress from;
    iovec slot;
    alignas(cmsghdr) std::byte control[2 * CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timespec))];
  };

  /// Reads up to `slots` arrivals from the socket, and returns what `recvmmsg` does.
  long fill(std::size_t slots);
  long fill_from_spares(std::size_t slots);
  void describe(std::size_t index, Arrival& arrival);

  int descriptor_;
  const SpareSockets& spares_;
  int likely_socket_ = -1;
  std::size_t small_in_a_row_ = 0;  ///< How many of the latest arrivals from spares were small.
  Bounces& bounces_;
  bool reads_bounces_;
  ArrivalClock clock_{wall_clock_offset()};
  /// The coarse wall clock when the offset between the clocks was last read. It is read again only when that has
  /// ticked.
  Duration wall_tick_{};
  std::array<mmsghdr, kBatch> messages_{};
  std::array<MessageStorage, kBatch> storage_{};
};

}  // namespace sennit::udp
