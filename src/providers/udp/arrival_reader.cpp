#include "providers/udp/arrival_reader.hpp"

#include <netinet/ip.h>
#include <netinet/udp.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cerrno>

#include "base/clock.hpp"

namespace sennit::udp {

ArrivalReader::ArrivalReader(const Socket& socket) : descriptor_(socket.descriptor()), bounces_(socket.bounces()) {
  for (std::size_t i = 0; i < kBatch; ++i) reset(i);
}

std::size_t ArrivalReader::read(Bytes space, std::span<Arrival> arrivals) {
  const std::size_t slots = std::min({space.size() / kLargestArrival, arrivals.size(), kBatch});
  for (std::size_t i = 0; i < slots; ++i) storage_[i].slot = {&space[i * kLargestArrival], kLargestArrival};
  long filled = fill(slots);
  if (filled < 0 && errno != EAGAIN) [[unlikely]] {
    bounces_.suspect();
    filled = fill(slots);
  }
  const std::size_t count = std::max(filled, 0L);
  // Only once the socket is empty: a peer's last packets come before the news of its death.
  if (count == 0 && slots != 0 && bounces_.suspected()) [[unlikely]] {
    const std::optional<Arrival> bounce = bounces_.next(descriptor_, space.first(kLargestArrival));
    if (bounce) arrivals[0] = *bounce;
    return bounce ? 1 : 0;
  }

  // Setting the time moves the coarse wall clock at once, so while that stands still there is nothing new to learn.
  if (const Duration tick = count > 0 ? coarse_wall_time() : wall_tick_; tick != wall_tick_) {
    wall_tick_ = tick;
    clock_.observe_offset(wall_clock_offset());
  }
  for (std::size_t i = 0; i < count; ++i) {
    arrivals[i] = describe(i);
    reset(i);
  }
  if (count < slots) clock_.socket_was_empty();
  return count;
}

long ArrivalReader::fill(std::size_t slots) {
  if (slots != 1) return ::syscall(SYS_recvmmsg, descriptor_, messages_.data(), slots, 0, nullptr);
  const ssize_t size = ::syscall(SYS_recvmsg, descriptor_, &messages_[0].msg_hdr, 0);
  messages_[0].msg_len = size;
  return size < 0 ? -1 : 1;
}

Arrival ArrivalReader::describe(std::size_t index) {
  const MessageStorage& storage = storage_[index];
  const std::size_t size = messages_[index].msg_len;
  Arrival arrival{.from = to_address(storage.from.generic),
                  .bytes = {static_cast<std::byte*>(storage.slot.iov_base), size},
                  .packet_bytes = std::max<std::size_t>(size, 1)};
  msghdr* message = &messages_[index].msg_hdr;
  for (cmsghdr* note = CMSG_FIRSTHDR(message); note != nullptr; note = CMSG_NXTHDR(message, note)) {
    if (note->cmsg_level == SOL_UDP && note->cmsg_type == UDP_GRO) {
      arrival.packet_bytes = std::max(load<int>(CMSG_DATA(note)), 1);
    } else if (note->cmsg_level == SOL_SOCKET && note->cmsg_type == SCM_TIMESTAMPNS) {
      arrival.at = clock_.convert(to_duration(load<timespec>(CMSG_DATA(note))));
    } else if (note->cmsg_level == IPPROTO_IP && note->cmsg_type == IP_TOS) {
      arrival.ecn_marked = IPTOS_ECN(*CMSG_DATA(note)) == IPTOS_ECN_CE;
    } else if (note->cmsg_level == IPPROTO_IPV6 && note->cmsg_type == IPV6_TCLASS) {
      arrival.ecn_marked = IPTOS_ECN(load<int>(CMSG_DATA(note))) == IPTOS_ECN_CE;
    }
  }
  return arrival;
}

void ArrivalReader::reset(std::size_t index) {
  MessageStorage& storage = storage_[index];
  msghdr& message = messages_[index].msg_hdr;
  message.msg_name = &storage.from;
  message.msg_namelen = sizeof storage.from;
  message.msg_iov = &storage.slot;
  message.msg_iovlen = 1;
  message.msg_control = storage.control;
  message.msg_controllen = sizeof storage.control;
}

}  // namespace sennit::udp
