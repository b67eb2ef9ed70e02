#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "transport/peer_table.hpp"

namespace sennit::reliable {

/// The senders whose requests for a grant found the queue full, in the order in which they first asked. Each takes
/// eight bytes and no active session, and is listed at most once.
class WaitingList {
 public:
  struct Request {
    PeerIndex peer;
    std::uint32_t bytes;
  };

  /// Notes that the peer wants to send `bytes`. A peer that is listed already keeps its place.
  void add(PeerIndex peer, std::uint64_t bytes) {
    Entry& entry = entries_[peer];
    entry.bytes = std::min(bytes, kMostBytes);
    if (entry.listed) return;
    entry.listed = true;
    (size_++ == 0 ? first_ : entries_[last_].next) = peer;
    last_ = peer;
  }
  /// Forgets the peer's request, if it has one here.
  void remove(PeerIndex peer) {
    if (!empty() && entries_.find(peer) != nullptr) entries_[peer].bytes = 0;
  }
  std::optional<Request> take_first() {
    while (!empty()) {
      const PeerIndex peer = first_;
      const Entry entry = std::exchange(entries_[peer], {});
      first_ = entry.next;
      if (--size_ == 0) entries_ = {};
      if (entry.bytes != 0) return Request{peer, entry.bytes};
    }
    return std::nullopt;
  }
  bool empty() const { return size_ == 0; }

 private:
  /// The first packets of a sender that is called back tell of the rest.
  static constexpr std::uint64_t kMostBytes = 1 << 20;

  struct Entry {
    PeerIndex next{};
    std::uint32_t bytes : 31 = 0;  ///< 0 once the request has been removed.
    std::uint32_t listed : 1 = 0;
  };

  PerPeer<Entry> entries_;
  PeerIndex first_{}, last_{};
  std::size_t size_ = 0;
};

}  // namespace sennit::reliable
