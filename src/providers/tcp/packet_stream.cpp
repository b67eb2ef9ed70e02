#include "providers/tcp/packet_stream.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <array>
#include <cerrno>

#include "base/byte_order.hpp"
#include "providers/burst_cutter.hpp"

namespace sennit::tcp {
namespace {

tcp_info info_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

Duration PacketStream::round_trip() const { return std::chrono::microseconds(info_of(descriptor()).tcpi_rtt); }

Duration PacketStream::since_last_arrival() const {
  return std::chrono::milliseconds(info_of(descriptor()).tcpi_last_data_recv);
}

void PacketStream::set_timeout(Duration timeout) const {
  const auto ms = static_cast<int>(timeout / std::chrono::milliseconds(1));
  ::setsockopt(descriptor(), IPPROTO_TCP, TCP_USER_TIMEOUT, &ms, sizeof ms);
}

PacketStream::FrameHeader PacketStream::header_of(const Burst& burst) {
  return {static_cast<std::uint16_t>(size_bytes(burst)), static_cast<std::uint16_t>(burst.packet_bytes)};
}

// Half a frame would garble all that follows it. So the stream counts as broken for as long as memory may run out.
void PacketStream::queue(const Burst& burst) {
  const int error = std::exchange(error_, ENOMEM);
  const FrameHeader header = header_of(burst);
  keep(bytes_of(header));
  for (const BurstPiece& piece : burst.pieces) keep(piece.bytes);
  error_ = error;
}

void PacketStream::take_over(const PacketStream& other) {
  if (other.error_ != 0) return;
  const int error = std::exchange(error_, ENOMEM);
  keep(ConstBytes(other.unsent_).subspan(sizeof(FrameHeader) + load<FrameHeader>(other.unsent_.data()).bytes));
  error_ = error;
}

void PacketStream::write(std::span<const Burst> bursts) {
  if (unsent_bytes() != 0) {
    for (const Burst& burst : bursts) queue(burst);
    return flush();
  }
  std::array<FrameHeader, kMostBurstsInWrite> headers;
  std::array<iovec, kMostBurstsInWrite * (1 + kMostBurstPieces)> pieces;  // NOLINT(*-member-init): filled as needed.
  std::size_t count = 0;
  for (std::size_t i = 0; i < bursts.size(); ++i) {
    headers[i] = header_of(bursts[i]);
    pieces[count++] = {&headers[i], sizeof(FrameHeader)};
    for (const BurstPiece& piece : bursts[i].pieces)
      pieces[count++] = {const_cast<std::byte*>(piece.bytes.data()), piece.bytes.size()};
  }
  std::size_t sent = send(std::span(pieces).first(count));
  if (error_ != 0) return;
  error_ = ENOMEM;
  for (const iovec& piece : std::span(pieces).first(count)) {
    const std::size_t gone = std::min(sent, piece.iov_len);
    if (gone < piece.iov_len)
      keep(ConstBytes(static_cast<const std::byte*>(piece.iov_base), piece.iov_len).subspan(gone));
    sent -= gone;
  }
  error_ = 0;
}

void PacketStream::flush() {
  if (unsent_bytes() == 0) return;
  iovec rest{&unsent_[flushed_], unsent_bytes()};
  flushed_ += send({&rest, 1});
  if (flushed_ < unsent_bytes()) return;
  unsent_ = std::vector(unsent_.begin() + static_cast<std::ptrdiff_t>(flushed_), unsent_.end());  // Frees the memory.
  flushed_ = 0;
}

// As in `udp`, bytes go by `syscall`, which is no cancellation point.
std::size_t PacketStream::send(std::span<iovec> pieces) {
  if (error_ != 0) return 0;
  const msghdr message{.msg_iov = pieces.data(), .msg_iovlen = pieces.size()};
  const ssize_t sent = ::syscall(SYS_sendmsg, descriptor(), &message, MSG_NOSIGNAL);
  if (sent < 0 && errno != EAGAIN) error_ = errno;
  has_written_ = has_written_ || sent > 0;
  return std::max<ssize_t>(sent, 0);
}

void PacketStream::end_writing() const { ::shutdown(descriptor(), SHUT_WR); }

std::size_t PacketStream::read(Bytes space, std::vector<Arrival>& arrivals) {
  if (error_ != 0) return 0;
  const Bytes free = space.subspan(leftover_.size());
  const ssize_t size = ::syscall(SYS_recvfrom, descriptor(), free.data(), free.size(), 0, nullptr, nullptr);
  if (size <= 0) {
    if (size == 0 || errno != EAGAIN) error_ = size == 0 ? EPIPE : errno;
    return 0;
  }
  error_ = ENOMEM;
  std::ranges::copy(leftover_, space.begin());
  const std::size_t used = leftover_.size() + size;
  const Bytes rest = parse(space.first(used), arrivals);
  leftover_ = std::vector(rest.begin(), rest.end());
  if (error_ == ENOMEM) error_ = 0;
  return used - rest.size();
}

Bytes PacketStream::parse(Bytes bytes, std::vector<Arrival>& arrivals) {
  while (true) {
    if (frame_.bytes == 0) {
      if (bytes.size() < sizeof frame_) return bytes;
      frame_ = load<FrameHeader>(bytes.data());
      bytes = bytes.subspan(sizeof frame_);
      if (frame_.packet_bytes != 0 && frame_.packet_bytes <= kPacketBytes) continue;
      error_ = EPROTO;
      return {};
    }
    const std::size_t whole =
        bytes.size() >= frame_.bytes ? frame_.bytes : bytes.size() - bytes.size() % frame_.packet_bytes;
    if (whole == 0) return bytes;
    arrivals.push_back({.bytes = bytes.first(whole), .packet_bytes = frame_.packet_bytes});
    bytes = bytes.subspan(whole);
    frame_.bytes -= whole;
  }
}

}  // namespace sennit::tcp
