#pragma once

#include <optional>
#include <unordered_map>

#include "providers/direct/descriptors.hpp"

namespace sennit::direct {

/// The adapter's record of registered memory.
class KeyTable {
 public:
  explicit KeyTable(std::size_t capacity) : capacity_(capacity) {}

  /// Registers a range and returns its key, or nothing when the table is full. No key is 0, or is reused before all
  /// 2^32 have had a turn.
  std::optional<MemoryKey> add(ConstBytes range) {
    if (ranges_.size() == capacity_) return std::nullopt;
    while (++last_key_ == 0 || !ranges_.emplace(MemoryKey{last_key_}, range).second) continue;
    return MemoryKey{last_key_};
  }
  void remove(MemoryKey key) { ranges_.erase(key); }

  CompletionStatus check(ConstBytes buffer, MemoryKey key) const {
    const auto found = ranges_.find(key);
    if (found == ranges_.end()) return CompletionStatus::bad_key;
    const ConstBytes range = found->second;
    const auto offset =
        reinterpret_cast<std::uintptr_t>(buffer.data()) - reinterpret_cast<std::uintptr_t>(range.data());
    return offset <= range.size() && buffer.size() <= range.size() - offset ? CompletionStatus::ok
                                                                            : CompletionStatus::out_of_range;
  }

 private:
  std::size_t capacity_;
  std::uint32_t last_key_ = 0;
  std::unordered_map<MemoryKey, ConstBytes> ranges_;
};

}  // namespace sennit::direct
