// More room for arriving packets than the kernel gives one socket.
//
// An ordinary user's socket gets at most net.core.rmem_max, which is 208 KB by default before Linux 6.18. A process
// that waits for its core can then be granted very little. So further sockets share the endpoint's address
// (SO_REUSEPORT), the kernel deals arrivals out among them at random, and the reader puts them back in order by the
// kernel's timestamps. Together they behave as one large socket. Small packets are dealt out by their sender instead,
// so that a reader which awaits a reply can watch its socket directly. journal/stock-kernels.md has the measurements.
#pragma once

#include <array>
#include <functional>
#include <span>
#include <vector>

#include "base/file_descriptor.hpp"
#include "providers/udp/bounces.hpp"

namespace sennit::udp {

class SpareSockets {
 public:
  /// No full packet is this small under a usual MTU.
  static constexpr std::size_t kMostSmallBytes = 1200;

  SpareSockets() = default;
  /// Adds up to `count` sockets from `open` to the address of `first`, which has SO_REUSEPORT. It adds none if the
  /// kernel refuses, and fewer if descriptors are scarce.
  SpareSockets(int first, const Address& own, std::size_t count, const std::function<FileDescriptor()>& open);

  std::span<const FileDescriptor> all() const { return sockets_; }
  bool empty() const { return sockets_.empty(); }
  /// The spare that gets this sender's small packets, unless another socket had the address before ours.
  int socket_for(const Address& sender) const;
  /// It is readable while the first socket or any spare is.
  int wait_descriptor() const { return any_readable_.get(); }

 private:
  std::vector<FileDescriptor> sockets_;
  FileDescriptor any_readable_;
};

/// Says which socket to read next, for one batch of reads. It holds no packet, so any number may be in use at once.
class ArrivalOrder {
 public:
  ArrivalOrder(const SpareSockets& spares, Bounces& bounces)
      : any_readable_(spares.wait_descriptor()), bounces_(bounces) {}

  /// The socket with the oldest arrival, of which the caller must then read one; or -1 if all are empty.
  int next();

 private:
  /// A socket that is not empty, and when its first packet arrived.
  struct Head {
    int socket;
    Duration arrived;
  };

  void find_heads();
  /// Looks at the socket's first packet, and lists it among the heads.
  void add_head(int socket);

  int any_readable_;
  Bounces& bounces_;
  std::array<Head, kMostSpareSockets + 1> heads_;
  std::size_t count_ = 0;
  int being_read_ = -1;
  /// The newest head that `find_heads` saw. A later packet may be younger than one in a socket that was empty then.
  Duration horizon_{};
};

}  // namespace sennit::udp
