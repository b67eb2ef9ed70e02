// How an endpoint is notified of work that it is not polling for. The sender raises the session's flag in the
// receiver's shared page. If the receiver has announced that it sleeps, the sender also sends a datagram to its
// doorbell socket.
//
// UCX's shared-memory transport signals through a unix datagram socket in the same way. One socket notifies every peer,
// so a session holds no descriptor. The doorbell is named after the endpoint's incarnation, and so its absence proves
// that the peer has exited.
#pragma once

#include <algorithm>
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

/// An endpoint's own flags and socket.
class Doorbell {
 public:
  Doorbell(Incarnation incarnation, DoorbellToken token);

  const FileDescriptor& flags_file() const { return flags_file_; }
  const FileDescriptor& socket() const { return socket_; }

  /// Makes the scans cover the flags below this number.
  void use_flags(std::size_t count) {
    words_in_use_ = (std::min<std::size_t>(count, DoorbellFlags::kFlags) + kFlagsInWord - 1) / kFlagsInWord;
  }
  bool any_flag() const {
    std::uint64_t any = flags_.words[0].load(std::memory_order_relaxed);
    for (std::size_t at = 1; at < words_in_use_; ++at) any |= flags_.words[at].load(std::memory_order_relaxed);
    return any != 0;
  }
  /// Lowers every raised flag, and calls `visit(flag)` for each. One that is raised again meanwhile may be lowered
  /// unseen, so the visit must lead to a poll of the session.
  template <class Visit>
  void take_flags(Visit visit) {
    for (std::uint32_t at = 0; at < std::max<std::size_t>(words_in_use_, 1); ++at) {
      const auto flags =
          std::bit_cast<std::array<std::uint8_t, kFlagsInWord>>(flags_.words[at].load(std::memory_order_acquire));
      if (flags == decltype(flags){}) continue;
      for (std::uint32_t in_word = 0; in_word < kFlagsInWord; ++in_word) {
        if (flags[in_word] == 0) continue;
        flags_.flag(at * kFlagsInWord + in_word).store(0, std::memory_order_relaxed);
        visit(at * kFlagsInWord + in_word);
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
    flags_.sleep.store(0, std::memory_order_relaxed);
    asleep_ = false;
    return true;
  }
  /// Empties the socket, so that it is no longer readable.
  void silence();

 private:
  static constexpr std::uint32_t kFlagsInWord = sizeof(std::uint64_t);

  FileDescriptor flags_file_;
  Segment memory_;
  DoorbellFlags& flags_;
  FileDescriptor socket_;
  std::uint64_t sleeps_ = 0;
  std::size_t words_in_use_ = 0;
  bool asleep_ = false;
};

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
