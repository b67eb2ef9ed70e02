// The transfers that one call has posted, and that have yet to end.
#pragma once

#include <algorithm>
#include <functional>
#include <set>
#include <tuple>
#include <vector>

#include "base/try_allocating.hpp"
#include "job/collectives/tags.hpp"

namespace sennit::collectives {

class PendingTransfers {
 public:
  struct Entry {
    std::size_t size_bytes = 0;
    Rank peer = 0;
    Lane lane = 0;
    bool is_receive = false;

    bool awaits_exchange() const { return is_receive && lane < kFirstDataLane; }
    std::tuple<Rank, Lane, bool> key() const { return {peer, lane, is_receive}; }
    bool operator==(const Entry&) const = default;
    bool operator<(const Entry& other) const {
      return std::pair(key(), size_bytes) < std::pair(other.key(), other.size_bytes);
    }
  };

  void add(const Entry& entry) {
    if (entries_.capacity() == 0) entries_.reserve(kTypicalCount);
    entries_.push_back(entry);
  }
  void remove_newest() { entries_.pop_back(); }
  /// Removes a transfer with this peer, lane and direction. Returns whether there was one of this size.
  bool remove(const Entry& entry) {
    if (entries_.size() > kLongList) [[unlikely]] {
      try_allocating([this] {
        for (; !entries_.empty(); entries_.pop_back()) index_.insert(entries_.back());
      });
    }
    if (const auto found = std::ranges::find(entries_, entry); found != entries_.end())
      return entries_.erase(found), true;
    if (index_.extract(entry)) return true;
    const auto is_alike = [&](const Entry& each) { return each.key() == entry.key(); };
    if (const auto found = std::ranges::find_if(entries_, is_alike); found != entries_.end()) {
      entries_.erase(found);
    } else if (const auto next = index_.lower_bound({0, entry.peer, entry.lane, entry.is_receive});
               next != index_.end() && is_alike(*next)) {
      index_.erase(next);
    }
    return false;
  }
  void clear() {
    entries_.clear();
    index_.clear();
  }

  /// The peers of the transfers for which `is_wanted` holds.
  std::set<Rank> peers(auto is_wanted) const {
    std::set<Rank> peers;
    const auto note = [&](const Entry& entry) {
      if (std::invoke(is_wanted, entry)) peers.insert(entry.peer);
    };
    std::ranges::for_each(entries_, note);
    std::ranges::for_each(index_, note);
    return peers;
  }
  /// Whether a message of the tree exchange has yet to come, so that some member may not have begun the call.
  bool await_exchange() const {
    return std::ranges::any_of(entries_, &Entry::awaits_exchange) ||
           std::ranges::any_of(index_, &Entry::awaits_exchange);
  }

 private:
  static constexpr std::size_t kTypicalCount = 16;
  // A search of so many entries takes about as long as the tree does for one.
  static constexpr std::size_t kLongList = 256;

  std::vector<Entry> entries_;  ///< The newest transfers, which are mostly all.
  std::multiset<Entry> index_;  ///< The others.
};

}  // namespace sennit::collectives
