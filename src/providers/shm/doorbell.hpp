// How an endpoint is notified of work that it is not polling for. The sender sets the session's bit in the receiver's
// shared bitmap. If the receiver has announced that it sleeps, the sender also sends a datagram to its doorbell socket.
//
// UCX's shared-memory transport signals through a unix datagram socket in the same way. One socket notifies every peer,
// so a session holds no descriptor. The doorbell is named after the endpoint's incarnation, and so its absence proves
// that the peer has exited.
#pragma once

#include <bit>
#include <cstdint>

#include "providers/shm/layout.hpp"
#include "providers/shm/local_socket.hpp"
#include "providers/shm/segment.hpp"

namespace sennit::shm {

/// The content of a datagram to a doorbell. The kernel drops any other, and does so in the sender's thread, so
/// that a process without the key can neither wake an endpoint nor leave descriptors in its socket.
enum class DoorbellToken : std::uint64_t {};

DoorbellToken doorbell_token(const Secret& key, Incarnation incarnation);

/// An endpoint's own bitmap and socket.
class Doorbell {
 public:
  Doorbell(Incarnation incarnation, DoorbellToken token);

  const FileDescriptor& bitmap_file() const { return bitmap_file_; }
  const FileDescriptor& socket() const { return socket_; }

  bool any_flag() const { return bitmap_.groups.load(std::memory_order_relaxed) != 0; }
  /// Lowers every raised flag, and calls `visit(flag)` for each.
  template <class Visit>
  void take_flags(Visit visit) {
    for (std::uint64_t groups = bitmap_.groups.exchange(0); groups != 0; groups &= groups - 1) {
      const auto group = static_cast<std::uint32_t>(std::countr_zero(groups));
      for (std::uint64_t flags = bitmap_.flags[group].exchange(0); flags != 0; flags &= flags - 1) {
        visit(group * 64 + static_cast<std::uint32_t>(std::countr_zero(flags)));
      }
    }
  }

  /// Tells peers that we are going to sleep, so that they notify us. Look for work once more afterwards, since a peer
  /// may have missed this.
  void announce_sleep();
  /// Tells peers that we are awake again. Returns whether a sleep had been announced.
  bool end_sleep() {
    if (!asleep_) [[likely]] {
      return false;
    }
    bitmap_.sleep.store(0, std::memory_order_relaxed);
    asleep_ = false;
    return true;
  }
  /// Empties the socket, so that it is no longer readable.
  void silence();

 private:
  FileDescriptor bitmap_file_;
  Segment memory_;
  DoorbellBitmap& bitmap_;
  FileDescriptor socket_;
  std::uint64_t sleeps_ = 0;
  bool asleep_ = false;
};

void raise_flag(DoorbellBitmap& bitmap, std::uint32_t flag);

/// Sends datagrams to other endpoints' doorbells.
class Notifier {
 public:
  Notifier();

  /// Wakes the endpoint with this incarnation. Returns false if its doorbell is gone, which proves that it has exited.
  bool notify(Incarnation incarnation, DoorbellToken token);
  /// Whether a datagram socket has this name. Its holder notices nothing.
  bool exists(const SocketName& name);

 private:
  FileDescriptor socket_;
};

}  // namespace sennit::shm
