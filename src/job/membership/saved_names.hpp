// The names of a job's saved checkpoints, as hashes. The membership passes them on to replacements, and
// `checkpoint::Ledger` uses them to tell a checkpoint that is lost from one that was never saved.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace sennit::membership {

/// A set that has every saved name, and may have others. The intersection of two such sets is therefore one too.
struct SavedNames {
  /// The most names that a job may have saved at once. They must fit in a rank's record, which is one page.
  static constexpr std::size_t kMost = 256;

  static SavedNames none() { return {.is_known = true}; }

  bool may_have(std::uint64_t hash) const { return !is_known || std::ranges::binary_search(hashes, hash); }
  void insert(std::uint64_t hash) {
    if (!may_have(hash)) hashes.insert(std::ranges::lower_bound(hashes, hash), hash);
  }
  void erase(std::uint64_t hash) { std::erase(hashes, hash); }
  void intersect(const SavedNames& other) {
    if (!is_known) *this = other;
    std::erase_if(hashes, [&](std::uint64_t hash) { return !other.may_have(hash); });
  }
  /// Whether a set that was read from a message or a file keeps the invariants.
  bool is_valid() const {
    return hashes.size() <= (is_known ? kMost : 0) &&
           std::ranges::adjacent_find(hashes, std::ranges::greater_equal()) == hashes.end();
  }
  bool operator==(const SavedNames&) const = default;

  bool is_known = false;                ///< If false, any name may have been saved, and `hashes` is empty.
  std::vector<std::uint64_t> hashes{};  ///< In ascending order.
};

}  // namespace sennit::membership
