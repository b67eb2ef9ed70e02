// Packets in a byte stream. Each burst travels as a frame: its size, the size of its packets, and its bytes.
#pragma once

#include <sys/uio.h>

#include <vector>

#include "base/file_descriptor.hpp"
#include "sennit/datagram_provider.hpp"

namespace sennit::tcp {

/// The largest packet. Four make a burst, and less than one is kept for each connection between reads.
inline constexpr std::size_t kPacketBytes = 16376;

/// Both directions of one connection. It never blocks.
class PacketStream {
 public:
  static constexpr std::size_t kMostBurstsInWrite = 16, kMostBurstPieces = 16;
  /// The least space in which `read` is sure to get on.
  static constexpr std::size_t kLeastSpace = 2 * kPacketBytes;

  explicit PacketStream(FileDescriptor socket) : socket_(std::move(socket)) {}

  int descriptor() const { return socket_.get(); }
  /// The `errno` that ended the stream, which is EPIPE if the peer closed it. 0 while it is open.
  int error() const { return error_; }

  /// Whether the kernel has taken any bytes, which it does only once the connection stands.
  bool has_written() const { return has_written_; }
  /// The kernel's estimate, which at first is that of the handshake.
  Duration round_trip() const;
  /// How long ago the latest bytes reached this machine.
  Duration since_last_arrival() const;
  /// Has the kernel end the stream with ETIMEDOUT once it has tried in vain for so long.
  void set_timeout(Duration timeout) const;

  /// Keeps a burst for the next `write` or `flush`.
  void queue(const Burst& burst);
  /// Keeps what another stream holds that has written nothing, except for its first frame.
  void take_over(const PacketStream& other);
  /// Writes bursts, and keeps what the kernel does not take for `flush`.
  void write(std::span<const Burst> bursts);
  void flush();
  std::size_t unsent_bytes() const { return unsent_.size() - flushed_; }
  /// Tells the peer that nothing more will be written.
  void end_writing() const;

  /// Reads into `space`, and appends the packets that are whole. Returns how many bytes of the space it has used.
  std::size_t read(Bytes space, std::vector<Arrival>& arrivals);

 private:
  struct FrameHeader {
    std::uint16_t bytes = 0, packet_bytes = 0;
  };

  static FrameHeader header_of(const Burst& burst);
  /// Returns how many bytes the kernel took.
  std::size_t send(std::span<iovec> pieces);
  void keep(ConstBytes bytes) { unsent_.insert(unsent_.end(), bytes.begin(), bytes.end()); }
  /// Returns the bytes at the end that are not a whole header or packet.
  Bytes parse(Bytes bytes, std::vector<Arrival>& arrivals);

  FileDescriptor socket_;
  int error_ = 0;
  bool has_written_ = false;
  std::vector<std::byte> unsent_;
  std::size_t flushed_ = 0;          ///< How many bytes at the front of `unsent_` the kernel has taken since.
  std::vector<std::byte> leftover_;  ///< The start of the header or packet in which the last read ended.
  FrameHeader frame_;                ///< The frame that is being read, with the bytes that are still to come.
};

}  // namespace sennit::tcp
