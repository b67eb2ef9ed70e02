#include "providers/udp/burst_sender.hpp"

#include <netinet/udp.h>
#include <sys/syscall.h>

#include <cerrno>
#include <cstring>

#include "base/clock.hpp"
#include "base/obstacles.hpp"
#include "providers/burst_cutter.hpp"

namespace sennit::udp {
namespace {

constexpr std::size_t kBatchMessages = 64;
constexpr std::size_t kBatchPieces = 1024;
constexpr Duration kOffloadRetryPeriod = std::chrono::seconds(30);  // Routes change.

/// Whether this `errno` from a segmented send may mean that the adapter, a tunnel or the kernel lacks offload. A packet
/// that is too large for the path gives the same.
bool may_be_refused_offload(int error) {
  return error == EIO || error == EINVAL || error == EMSGSIZE || error == EOPNOTSUPP;
}

/// Whether this `errno` from a send means that the socket's buffer, or the queue of its device, is full.
bool is_lack_of_room(int error) { return error == EAGAIN || error == ENOBUFS; }

/// Appends a control message, for which the message has room.
template <class Value>
void add_control(msghdr& message, int level, int type, Value value) {
  std::byte* const end = static_cast<std::byte*>(message.msg_control) + message.msg_controllen;
  cmsghdr header{};
  header.cmsg_len = CMSG_LEN(sizeof value);
  header.cmsg_level = level;
  header.cmsg_type = type;
  std::memcpy(end, &header, sizeof header);
  store(end + CMSG_LEN(0), value);
  message.msg_controllen += CMSG_SPACE(sizeof value);
}

}  // namespace

BurstSender::BurstSender(const Socket& socket, Role role)
    : tx_socket_(socket), socket_(socket), bounces_(socket.bounces()), segments_(socket.segments()), role_(role) {
  messages_.reserve(kBatchMessages);
  storage_.reserve(kBatchMessages);
  pieces_.reserve(kBatchPieces + kBatchMessages);
}

std::size_t BurstSender::send(std::span<const Burst> bursts) {
  if (bursts.empty() || !tx_socket_.has_room()) return 0;
  if (device_queue_.refusing()) return now() < device_queue_.retry_at() ? 0 : send_any(bursts);
  return bursts.size() == 1 && send_lone_packet(bursts.front()) ? 1 : send_any(bursts);
}

bool BurstSender::send_lone_packet(const Burst& burst) {
  if (burst.flow != 0 || !burst.ecn || burst.pieces.size() != 1 ||
      burst.pieces.front().bytes.size() > burst.packet_bytes)
    return false;
  const ConstBytes packet = burst.pieces.front().bytes;
  const SocketAddress to = SocketAddress::from(burst.to);
  if (::syscall(SYS_sendto, tx_socket_.descriptor(), packet.data(), packet.size(), 0, &to, to.size()) >= 0) return true;
  bounces_.suspect();
  return false;
}

[[gnu::flatten]] std::size_t BurstSender::send_any(std::span<const Burst> bursts) {
  std::size_t accepted = 0;
  while (accepted < bursts.size()) {
    const Burst& first = bursts[accepted];
    const std::size_t done = first.pieces.size() > kBatchPieces ? 1
                             : needs_cutting(first)             ? send_cut(first)
                                                                : send_whole(bursts.subspan(accepted));
    if (done == 0 && errno == ENOBUFS) {
      if (device_queue_.refused(now())) return accepted;
      note_send_error(socket_.address(), first.to, ENOBUFS);
    } else if (done == 0 && first.flow == 0) {
      if (role_ == Role::lane) return accepted;
      break;
    }
    device_queue_.accepted();
    // Another flow's full buffer loses the burst, since waiting for it would hold up all that follow.
    accepted += std::max<std::size_t>(done, 1);
  }
  if (accepted < bursts.size()) tx_socket_.filled();
  return accepted;
}

bool BurstSender::needs_cutting(const Burst& burst) const {
  const bool offloads = segments_ && (without_offload_.empty() || !without_offload_.contains(burst.to.ip));
  return !offloads && size_bytes(burst) > burst.packet_bytes;
}

std::size_t BurstSender::send_whole(std::span<const Burst> bursts) {
  for (const Burst& burst : bursts) {
    const bool full = messages_.size() == kBatchMessages || pieces_.size() + burst.pieces.size() > kBatchPieces;
    if (full || needs_cutting(burst) || burst.flow != bursts.front().flow) break;
    msghdr& message = begin_message(burst);
    for (const BurstPiece& piece : burst.pieces) add_piece(message, piece.bytes);
    if (size_bytes(burst) > burst.packet_bytes)
      add_control(message, SOL_UDP, UDP_SEGMENT, static_cast<std::uint16_t>(burst.packet_bytes));
  }
  const int sent = flush(bursts.front().flow);
  return sent > 0 ? sent : recover(bursts.front());
}

std::size_t BurstSender::recover(const Burst& failed) {
  if (is_lack_of_room(errno)) return 0;
  if (!may_be_refused_offload(errno) || size_bytes(failed) <= failed.packet_bytes) return drop(failed);
  const std::size_t done = send_cut(failed);
  // The same packets pass one by one, so it was the offload that failed, and it would again.
  if (cut_burst_went_whole_) {
    if (without_offload_.empty()) retry_offload_at_ = now() + kOffloadRetryPeriod;
    without_offload_.insert(failed.to.ip);
  }
  return done;
}

std::size_t BurstSender::drop(const Burst& failed) const {
  // The error queue reports the first of these, and the second is about an earlier packet.
  if (errno != EMSGSIZE && errno != ECONNREFUSED) note_send_error(socket_.address(), failed.to, errno);
  return 1;
}

std::size_t BurstSender::send_cut(const Burst& burst) {
  if (!without_offload_.empty() && now() >= retry_offload_at_) without_offload_.clear();
  for (BurstCutter cutter(burst); !cutter.done() && messages_.size() < kBatchMessages;) {
    msghdr& message = begin_message(burst);
    cutter.next_packet([&](const BurstPiece& part) { add_piece(message, part.bytes); });
  }
  const int packets = static_cast<int>(messages_.size());
  const int sent = flush(burst.flow);
  cut_burst_went_whole_ = sent == packets;
  // Once a part has left, the rest counts as lost: offered again, the burst would repeat that part.
  if (sent >= 0) return 1;
  return is_lack_of_room(errno) ? 0 : drop(burst);
}

msghdr& BurstSender::begin_message(const Burst& burst) {
  MessageStorage& storage = storage_.emplace_back(MessageStorage{SocketAddress::from(burst.to), {}});
  msghdr& message = messages_.emplace_back().msg_hdr;
  message.msg_name = &storage.to;
  message.msg_namelen = storage.to.size();
  message.msg_iov = pieces_.data() + pieces_.size();
  message.msg_control = storage.control;
  if (!burst.ecn && burst.to.is_ipv4()) add_control(message, IPPROTO_IP, IP_TOS, 0);
  if (!burst.ecn && !burst.to.is_ipv4()) add_control(message, IPPROTO_IPV6, IPV6_TCLASS, 0);
  return message;
}

void BurstSender::add_piece(msghdr& message, ConstBytes bytes) {
  pieces_.push_back({const_cast<std::byte*>(bytes.data()), bytes.size()});
  ++message.msg_iovlen;
}

int BurstSender::flush(std::uint8_t flow) {
  const int descriptor = descriptor_of(flow);
  const auto send_all = [&]() -> int {
    if (messages_.size() != 1) return ::syscall(SYS_sendmmsg, descriptor, messages_.data(), messages_.size(), 0);
    return ::syscall(SYS_sendmsg, descriptor, &messages_.front().msg_hdr, 0) < 0 ? -1 : 1;
  };
  int sent = send_all();
  if (sent != std::ssize(messages_)) [[unlikely]] {
    bounces_.suspect();
    // The error may be about an earlier packet, for another peer.
    if (sent < 0 && !is_lack_of_room(errno)) sent = send_all();
  }
  messages_.clear();
  storage_.clear();
  pieces_.clear();
  return sent;
}

}  // namespace sennit::udp
