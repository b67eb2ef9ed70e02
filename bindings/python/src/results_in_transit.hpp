// `asyncio.wait_for` may run a request as a task of its own. The result then reaches its caller up to two turns of the
// event loop after it was shown. Meanwhile no other task of that loop may be shown one that should follow it.
#pragma once

#include <map>
#include <tuple>
#include <vector>

#include "requests.hpp"

namespace sennit::python {

class ResultsInTransit {
 public:
  /// The event loop, and a message's sender and tag. All remote writes have the empty address and the tag 0.
  using Key = std::tuple<std::uint64_t, Address, Tag>;
  using Followers = std::multimap<Key, std::vector<Requests::Topic>>;

  /// One result. It also ends by being dropped, as when its loop is closed.
  class Transit {
   public:
    Transit(ResultsInTransit& all, const Key& key) : all_(&all), entry_(all.followers_.insert({key, {}})) {}
    Transit(const Transit&) = delete;
    ~Transit() {
      if (all_ != nullptr) all_->followers_.erase(entry_);
    }

    void end() {
      if (ResultsInTransit* const all = std::exchange(all_, nullptr)) {
        const auto ended = all->followers_.extract(entry_);
        for (const Requests::Topic follower : ended.mapped()) all->requests_.wake(follower);
      }
    }

   private:
    ResultsInTransit* all_;
    Followers::iterator entry_;
  };

  explicit ResultsInTransit(Requests& requests) : requests_(requests) {}

  bool contains(const Key& key) const { return followers_.contains(key); }
  /// Whether a result with this key is in transit, but for the ignored bits of its tag. If so, its end wakes the topic.
  bool hold_back(Requests::Topic topic, const Key& key, Tag ignore = 0) {
    const auto& [loop, sender, tag] = key;
    const auto last = followers_.upper_bound({loop, sender, tag | ignore});
    for (auto each = followers_.lower_bound({loop, sender, tag & ~ignore}); each != last; ++each) {
      if (((std::get<2>(each->first) ^ tag) & ~ignore) != 0) continue;
      each->second.push_back(topic);
      return true;
    }
    return false;
  }

 private:
  Requests& requests_;
  Followers followers_;
};

}  // namespace sennit::python
