#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/chunked_array.hpp"
#include "sennit/address.hpp"
#include "sennit/limits.hpp"

namespace sennit {

/// The library's own number for an address: dense, and never reused. Every layer indexes its state by it.
enum class PeerIndex : std::uint32_t {};

constexpr std::uint32_t number(PeerIndex peer) { return static_cast<std::uint32_t>(peer); }

/// How many peers one call of a transport serves at most in each of its tasks, so that none keeps it from its packets.
inline constexpr int kPeersInSlice = 48;

/// Each layer's small record for every peer.
template <class T>
using PerPeer = ChunkedArray<T, PeerIndex>;

/// Every address that the application has named or that has proved to hold the job's key.
class PeerTable {
 public:
  /// A packet names its sender by this many bits of the hash of its address.
  static constexpr int kShortHashBits = 24;
  static constexpr std::uint32_t kMaxPeers = 1 << kShortHashBits;
  static_assert(kMaxPeers == Limits::peers);

  /// A hash of the address that is the same in every process.
  static std::uint64_t hash_of(const Address& address);
  static std::uint32_t short_hash_of(const Address& address) { return hash_of(address) % kMaxPeers; }

  /// The address's index, new if need be. Throws `Error` when the table is full.
  PeerIndex intern(const Address& address);
  /// Like `intern`, for an address that a peer claims as its own. Returns nothing if it is new and `most` such
  /// addresses have been admitted already, and never listed.
  std::optional<PeerIndex> admit(const Address& address, std::size_t most);
  /// Call when the application names the address. If it was admitted, that makes room for another.
  void note_listed(PeerIndex peer);
  std::optional<PeerIndex> find(const Address& address) const;
  /// The first peer with this short hash for which `matches(peer)` holds. A few other peers may be tried too.
  template <class Predicate>
  std::optional<PeerIndex> find_if(std::uint32_t short_hash, Predicate matches) const {
    const std::uint32_t index = slots_[probe(short_hash, matches)];
    return index == kEmpty ? std::nullopt : std::optional(PeerIndex{index});
  }
  const Address& address_of(PeerIndex peer) const { return *addresses_.find(peer); }
  std::uint32_t size() const { return size_; }

 private:
  static constexpr std::uint32_t kEmpty = ~0U;

  /// The slot of the first peer that `matches`, or else the empty slot that ends the search.
  template <class Predicate>
  std::size_t probe(std::uint32_t short_hash, Predicate matches) const {
    std::size_t slot = short_hash * slots_.size() >> kShortHashBits;
    while (slots_[slot] != kEmpty && !matches(PeerIndex{slots_[slot]})) slot = (slot + 1) & (slots_.size() - 1);
    return slot;
  }
  std::size_t slot_of(const Address& address) const;
  void grow();

  PerPeer<Address> addresses_;
  /// A hash table with open addressing, from addresses to peer indexes. Unused slots hold `kEmpty`.
  std::vector<std::uint32_t> slots_ = std::vector<std::uint32_t>(16, kEmpty);
  std::uint32_t size_ = 0;
  std::vector<bool> is_stranger_;  ///< By index: whether it was admitted, and has never been listed.
  std::uint32_t strangers_ = 0;
};

}  // namespace sennit
