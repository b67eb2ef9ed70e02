// The transfers that one call has posted, and that have yet to end.
#pragma once

#include <algorithm>
#include <vector>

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
    bool operator==(const Entry&) const = default;
  };

  void add(const Entry& entry) {
    if (entries_.capacity() == 0) entries_.reserve(kTypicalCount);
    entries_.push_back(entry);
  }
  void remove_newest() { entries_.pop_back(); }
  /// Removes a transfer with this peer, lane and direction. Returns whether there was one of this size.
  bool remove(const Entry& entry) {
    auto found = std::ranges::find(entries_, entry);
    const bool same_size = found != entries_.end();
    if (!same_size) {
      found = std::ranges::find_if(entries_, [&](const Entry& each) {
        return each == Entry{each.size_bytes, entry.peer, entry.lane, entry.is_receive};
      });
    }
    if (found != entries_.end()) entries_.erase(found);
    return same_size;
  }
  void clear() { entries_.clear(); }

  const std::vector<Entry>& all() const { return entries_; }
  /// Whether a message of the tree exchange has yet to come, so that some member may not have begun the call.
  bool await_exchange() const { return std::ranges::any_of(entries_, &Entry::awaits_exchange); }

 private:
  static constexpr std::size_t kTypicalCount = 16;

  std::vector<Entry> entries_;
};

}  // namespace sennit::collectives
