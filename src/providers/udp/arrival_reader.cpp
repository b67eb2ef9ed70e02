#include "providers/udp/arrival_reader.hpp"

#include <netinet/ip.h>
#include <netinet/udp.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "base/clock.hpp"

namespace sennit::udp {

ArrivalReader::ArrivalReader(const Socket& socket, bool reads_bounces)
    : descriptor_(socket.descriptor()),
      spares_(socket.spares()),
      bounces_(socket.bounces()),
      reads_bounces_(reads_bounces) {
  for (std::size_t i = 0; i < kBatch; ++i) {
    MessageStorage& storage = storage_[i];
    messages_[i].msg_hdr = {
        &storage.from, sizeof storage.from, &storage.slot, 1, storage.control, sizeof storage.control, 0};
  }
}

std::size_t ArrivalReader::read(Bytes space, std::span<Arrival> arrivals) {
  const std::size_t slots = std::min(std::min(space.size() / kLargestArrival, arrivals.size()), kBatch);
  for (std::size_t i = 0; i < slots; ++i) storage_[i].slot = {&space[i * kLargestArrival], kLargestArrival};
  long filled = fill(slots);
  if (filled < 0 && errno != EAGAIN) [[unlikely]] {
    bounces_.suspect();
    filled = fill(slots);
  }
  if (filled <= 0) {
    if (slots == 0) return 0;
    clock_.socket_was_empty();
    // Only once the socket is empty: a peer's last packets come before the news of its death.
    if (!bounces_.suspected() || !reads_bounces_) [[likely]] {
      return 0;
    }
    const std::optional<Arrival> bounce = bounces_.next(descriptor_, space.first(kLargestArrival));
    if (bounce) arrivals[0] = *bounce;
    return bounce ? 1 : 0;
  }

  // Setting the time moves the coarse wall clock at once, so while that stands still there is nothing new to learn.
  if (const Duration tick = coarse_wall_time(); tick != wall_tick_) {
    wall_tick_ = tick;
    clock_.observe_offset(wall_clock_offset());
  }
  const auto count = static_cast<std::size_t>(filled);
  for (std::size_t i = 0; i < count; ++i) describe(i, arrivals[i]);
  if (count < slots) clock_.socket_was_empty();
  return count;
}

[[gnu::noinline]] long ArrivalReader::fill_from_spares(std::size_t slots) {
  ArrivalOrder order(spares_, bounces_);
  std::size_t filled = 0;
  while (filled < slots) {
    const int oldest = order.next();
    // A packet is in its socket a microsecond before `order` can tell. But if we lose our core just here, it may
    // overtake a burst in another socket, so that is not risked amid bulk.
    const bool guesses = oldest < 0 && slots == 1 && small_in_a_row_ >= kBatch;
    const int socket = guesses ? likely_socket_ : oldest;
    if (socket < 0) break;
    const ssize_t size = ::syscall(SYS_recvmsg, socket, &messages_[filled].msg_hdr, 0);
    if (size >= 0) {
      messages_[filled++].msg_len = size;
      small_in_a_row_ = std::cmp_less_equal(size, SpareSockets::kMostSmallBytes) ? small_in_a_row_ + 1 : 0;
    } else if (errno != EAGAIN) {
      bounces_.suspect();
      break;
    } else if (guesses) {
      break;
    }
  }
  return static_cast<long>(filled);
}

long ArrivalReader::fill(std::size_t slots) {
  if (!spares_.empty()) return fill_from_spares(slots);
  if (slots != 1) return ::syscall(SYS_recvmmsg, descriptor_, messages_.data(), slots, 0, nullptr);
  const ssize_t size = ::syscall(SYS_recvmsg, descriptor_, &messages_[0].msg_hdr, 0);
  messages_[0].msg_len = size;
  return size < 0 ? -1 : 1;
}

void ArrivalReader::describe(std::size_t index, Arrival& arrival) {
  const MessageStorage& storage = storage_[index];
  const std::size_t size = messages_[index].msg_len;
  arrival.from = to_address(storage.from.generic);
  arrival.bytes = {static_cast<std::byte*>(storage.slot.iov_base), size};
  arrival.packet_bytes = std::max<std::size_t>(size, 1);
  arrival.at.reset();
  arrival.bounced = arrival.too_large = arrival.ecn_marked = false;
  arrival.adapter = 0;

  // The kernel has written whole notes, so the checks in the C library's CMSG_NXTHDR are not needed.
  msghdr& message = messages_[index].msg_hdr;
  for (std::size_t at = 0; at < message.msg_controllen;) {
    const auto note = load<cmsghdr>(&storage.control[at]);
    const std::byte* data = &storage.control[at + CMSG_LEN(0)];
    if (note.cmsg_level == SOL_SOCKET && note.cmsg_type == SCM_TIMESTAMPNS) {
      arrival.at = clock_.convert(to_duration(load<timespec>(data)));
    } else if (note.cmsg_level == IPPROTO_IP && note.cmsg_type == IP_TOS) {
      arrival.ecn_marked = IPTOS_ECN(load<std::uint8_t>(data)) == IPTOS_ECN_CE;
    } else if (note.cmsg_level == SOL_UDP && note.cmsg_type == UDP_GRO) {
      arrival.packet_bytes = std::max(load<int>(data), 1);
    } else if (note.cmsg_level == IPPROTO_IPV6 && note.cmsg_type == IPV6_TCLASS) {
      arrival.ecn_marked = IPTOS_ECN(load<int>(data)) == IPTOS_ECN_CE;
    }
    at += CMSG_ALIGN(note.cmsg_len);
  }
  message.msg_namelen = sizeof storage.from;
  message.msg_controllen = sizeof storage.control;
}

}  // namespace sennit::udp
