#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <queue>
#include <set>
#include <vector>

#include "fabric/objects/domain_state.hpp"
#include "paths/directory.hpp"
#include "transport/peer_table.hpp"

namespace sennit::fabric {

/// The incarnations that a restart shows to be old ones.
struct Replacements {
  std::vector<std::uint64_t> certain{};
  /// Those that came to the peer's old address after it. Each may be a later life of the peer's, or a stranger.
  std::vector<std::uint64_t> presumed{};
};

/// The application's numbers for peers, beside the library's own indexes. An address that was removed, or that only
/// ever sent to us, has an index and no number.
class AddressVectorState : public InDomain, public paths::Directory {
 public:
  using InDomain::InDomain;

  PeerTable& table() { return table_; }
  const PeerTable& table() const { return table_; }

  Peer insert(const Address& address);
  Peer insert(const Address& address, std::uint64_t incarnation);
  Status replace(Peer peer, const Address& address);
  /// The caller must note the `replaced` that are certain, and end the sessions with all of them.
  Status restarted(Peer peer, const Address& address, bool keeps_adopted, Replacements& replaced);
  Status remove(Peer peer);
  void set_relays(std::vector<Address> addresses);
  std::size_t size() const { return numbers_given_ - free_numbers_.size(); }

  /// The library's index for the application's peer number, or nothing if that number is not in use.
  std::optional<PeerIndex> index_of(Peer peer) const {
    if (static_cast<std::uint32_t>(peer) < in_order_) return static_cast<PeerIndex>(peer);
    const Entry<PeerIndex>* entry = indexes_.find(peer);
    return entry != nullptr && entry->value != kNoIndex ? std::optional(entry->value) : std::nullopt;
  }
  /// The application's peer number for an index, or `kUnlistedPeer` if it has given the address none.
  Peer number_of(PeerIndex index) const {
    if (number(index) < in_order_) return static_cast<Peer>(index);
    const Entry<Peer>* entry = numbers_.find(index);
    return entry != nullptr ? entry->value : kUnlistedPeer;
  }
  /// The incarnation that the application gave when it inserted the peer, or 0 if it gave none.
  std::uint64_t incarnation_of(PeerIndex index) const {
    const std::uint64_t* named = incarnations_.find(index);
    return named != nullptr ? *named : 0;
  }
  /// Call when an endpoint opens a session. A successor is another incarnation than it has met there before.
  void note_met(PeerIndex index, std::uint64_t incarnation, bool is_successor);
  /// When an incarnation was last given.
  Time named_by() const { return named_by_; }

  /// The addresses, old and new, of all peers that were said to have restarted.
  const std::set<PeerIndex>& restarts() const { return restarts_; }

  std::size_t count() const override { return std::max(size(), relays_.size()); }
  bool contains(const Address& address) const override;
  void for_each(const std::function<void(const Address&)>& visit) const override;

 private:
  static constexpr PeerIndex kNoIndex{static_cast<std::uint32_t>(kUnlistedPeer)};
  template <class Id>
  struct Entry {
    Id value{static_cast<std::uint32_t>(kUnlistedPeer)};
  };

  /// Gives the peers below `in_order_` entries in both arrays, so that any of them can be changed.
  void write_out_entries();
  /// Call when the number is about to stop standing for the address at `index`.
  void release_number(Peer peer, PeerIndex index);
  /// Call when the address gets a number. Whoever was only presumed to be a replaced peer there is another one after
  /// all, unless the application has named somebody else.
  void readmit(PeerIndex index);
  bool was_announced(PeerIndex index, std::uint64_t incarnation) const;
  const std::vector<Address>& sorted_relays() const;
  /// The incarnations that the peer at `index` is known by: the one that was given for it, and those last met there.
  Replacements incarnations_at(PeerIndex index) const;
  /// Whether an address vector of this domain gives the incarnation for any address.
  bool is_named(std::uint64_t incarnation) const;

  PeerTable table_;
  /// How many peers have a number equal to their index, and so need no entry in the two arrays. It grows while peers
  /// are inserted before any stranger calls, and falls to 0 for good when a number is replaced or removed.
  std::uint32_t in_order_ = 0;
  ChunkedArray<Entry<PeerIndex>, Peer> indexes_;
  PerPeer<Entry<Peer>> numbers_;
  PerPeer<std::uint64_t> incarnations_;
  Time named_by_{};
  std::set<PeerIndex> restarts_;
  std::set<PeerIndex> changed_hands_;
  /// For each peer that was said to have restarted, the first incarnation met there since: 0 until there is one.
  std::map<PeerIndex, std::uint64_t> announced_;
  std::multimap<PeerIndex, std::uint64_t> presumed_replaced_;  ///< By the address at which each was met.
  std::uint32_t numbers_given_ = 0;
  std::priority_queue<Peer, std::vector<Peer>, std::greater<>> free_numbers_;
  /// The addresses that may serve as relays. They are sorted when first searched, which most jobs never do.
  mutable std::vector<Address> relays_;
  mutable bool relays_sorted_ = false;
};

}  // namespace sennit::fabric
