#pragma once

#include <bit>
#include <cstdint>

namespace sennit::reliable {

class ActiveSession;

/// A session's pointer to its active session, which is null while the session is idle. The same word then holds the
/// replay floor, so that encryption takes no memory of an idle peer.
class ActiveLink {
 public:
  ActiveLink(ActiveSession* active = nullptr) : word_(std::bit_cast<std::uint64_t>(active)) {}
  static ActiveLink idle(std::uint64_t replay_floor) {
    ActiveLink link;
    link.word_ = replay_floor | kIdle;
    return link;
  }

  operator ActiveSession*() const { return word_ < kIdle ? operator->() : nullptr; }
  ActiveSession* operator->() const { return std::bit_cast<ActiveSession*>(word_); }
  /// The lowest of the peer's packet numbers that is not a replay. Only for a session that is idle.
  std::uint64_t replay_floor() const { return word_ & ~kIdle; }

 private:
  /// Neither an address nor a packet number has this bit.
  static constexpr std::uint64_t kIdle = std::uint64_t{1} << 63;

  std::uint64_t word_;
};

}  // namespace sennit::reliable
