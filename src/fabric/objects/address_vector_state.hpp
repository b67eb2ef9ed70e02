#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <queue>
#include <set>
#include <vector>

#include "base/credentials.hpp"
#include "base/milestones.hpp"
#include "base/replaced_incarnations.hpp"
#include "fabric/objects/admission.hpp"
#include "fabric/objects/domain_state.hpp"
#include "messaging/messenger.hpp"
#include "paths/directory.hpp"
#include "sennit/address_vector.hpp"
#include "transport/peer_table.hpp"

namespace sennit::fabric {

/// What the application has said of a restart. An incarnation that it has not named is 0.
struct Restart {
  PeerIndex was_at{}, now_at{};
  std::uint64_t predecessor = 0, successor = 0;
  bool is_only_suspected = false;  ///< Whether the call was `may_have_restarted`.

  bool moves() const { return was_at != now_at; }
};

/// The incarnations that are refused after a restart.
struct Replacements {
  std::vector<std::uint64_t> certain{};
  /// The others that were met at the peer's old address. They are refused until the application names them.
  std::vector<std::uint64_t> unidentified{};

  void spare(std::uint64_t incarnation) {
    std::erase(certain, incarnation);
    std::erase(unidentified, incarnation);
  }
};

using LastMet = messaging::Restarts::LastMet;

/// The application's numbers for peers, beside the library's own indexes. An address that was removed, or that only
/// ever sent to us, has an index and no number.
class AddressVectorState : public InDomain,
                           public paths::Directory,
                           public std::enable_shared_from_this<AddressVectorState> {
 public:
  using InDomain::InDomain;

  PeerTable& table() { return table_; }
  const PeerTable& table() const { return table_; }

  Peer insert(const Address& address);
  Peer insert(const Address& address, std::uint64_t incarnation);
  Status replace(Peer peer, const Address& address);
  /// The caller must note the `replaced` that are certain, and end the sessions with all of them.
  /// `meetings` are the process's at the peer's old address. `successor` is the new incarnation, or 0 if it is unknown.
  Status restarted(Peer peer, const Address& address, std::uint64_t successor, bool is_only_suspected,
                   std::vector<Meeting> meetings, Replacements& replaced);
  /// As `restarted` for each, with one wait for all. It refuses nobody: the caller knows all replaced lives, and must
  /// have noted them.
  Status ranks_restarted(const std::map<Peer, Identity>& successors);
  Status remove(Peer peer);
  Status forget_keys(Peer peer);
  void set_relays(std::vector<Address> addresses);
  /// Replaces the addresses in that epoch between which this vector's endpoints forward. See `paths::Guests`.
  void set_guests(std::uint32_t epoch, std::vector<Address> addresses);
  std::size_t size() const { return numbers_given_ - free_numbers_.size(); }

  /// The library's index for the application's peer number, or nothing if that number is not in use.
  std::optional<PeerIndex> index_of(Peer peer) const {
    const PeerIndex index = index_or_none(peer);
    return index != kNoIndex ? std::optional(index) : std::nullopt;
  }
  static constexpr PeerIndex kNoIndex{static_cast<std::uint32_t>(kUnlistedPeer)};
  PeerIndex index_or_none(Peer peer) const {
    if (static_cast<std::uint32_t>(peer) < in_order_) [[likely]] {
      return static_cast<PeerIndex>(peer);
    }
    const Entry<PeerIndex>* entry = indexes_.find(peer);
    return entry != nullptr ? entry->value : kNoIndex;
  }
  /// The application's peer number for an index, or `kUnlistedPeer` if it has given the address none.
  Peer number_of(PeerIndex index) const {
    if (number(index) < in_order_) return static_cast<Peer>(index);
    const Entry<Peer>* entry = numbers_.find(index);
    return entry != nullptr ? entry->value : kUnlistedPeer;
  }
  ResultOrigin origin(PeerIndex index) const { return {serial_, index}; }
  /// Whether `remove` or `replace` has ever taken a number from the address. A restart's number stays with its peer.
  bool has_lost_number(PeerIndex index) const { return lost_numbers_.contains(index); }
  /// The incarnation that the application gave when it inserted the peer, or 0 if it gave none.
  std::uint64_t incarnation_of(PeerIndex index) const {
    const std::uint64_t* named = incarnations_.find(index);
    return named != nullptr && *named != Identity::kFirst ? *named : 0;
  }
  /// Whether the application has said which incarnation it means, if only by `Identity::kFirst`.
  bool is_identified(PeerIndex index) const {
    const std::uint64_t* named = incarnations_.find(index);
    return named != nullptr && *named != 0;
  }
  /// Whether an endpoint may have a session there with another incarnation than is meant.
  bool has_seen_restart(PeerIndex index) const { return !seen_restarts_.empty() && seen_restarts_.contains(index); }
  /// Whether an endpoint has found another in place of the incarnation that is meant.
  bool is_outdated(PeerIndex index) const;
  /// The first incarnation that an endpoint has met there since the address got its number, or since the peer was said
  /// to have restarted. It is 0 until there is one.
  std::uint64_t first_met_at(PeerIndex index) const;
  /// The incarnation that the application means by the address, or 0 if any will do.
  std::uint64_t meant_at(PeerIndex index) const {
    return incarnation_of(index) != 0 ? incarnation_of(index) : first_met_at(index);
  }
  /// The incarnation whose chosen keys the application holds: the one that is meant, or a successor after
  /// `forget_keys`.
  std::uint64_t keys_meant_at(PeerIndex index) const;
  /// Call when an endpoint opens a session.
  void note_met(PeerIndex index, std::uint64_t incarnation);
  /// Call before an endpoint forgets an incarnation that it has met.
  void keep_first_met(PeerIndex index, std::uint64_t incarnation);
  const Admission& admission() const { return admission_; }
  void set_admission(const Admission& admission) { admission_ = admission; }
  std::uint64_t own_seat() const { return admission_.own_seat; }
  /// Whether a process that shows this may open a session from the address, if that has an index.
  bool admits(std::optional<PeerIndex> index, const Credentials& shown) const;
  /// When an incarnation was last given.
  Time named_by() const { return named_by_; }
  /// Those of the job whose ranks are listed here, or null.
  const Milestones* milestones() const { return milestones_.get(); }
  void set_milestones(std::shared_ptr<const Milestones> milestones) { milestones_ = std::move(milestones); }

  /// The addresses, old and new, of all peers that were said to have restarted.
  const std::set<PeerIndex>& restarts() const { return restarts_; }

  std::size_t count() const override { return std::max(size(), relays_.size()); }
  std::size_t job_size() const override { return std::max(count(), domain().fabric->job_size()); }
  bool contains(const Address& address) const override;
  void for_each(const std::function<void(const Address&)>& visit) const override;
  std::optional<Address> at(std::size_t index) const override;
  const paths::Guests* guests() const override { return guests_.get(); }

 private:
  template <class Id>
  struct Entry {
    Id value{static_cast<std::uint32_t>(kUnlistedPeer)};
  };

  /// What a number stood for before `replace` pointed it elsewhere.
  struct Origin {
    PeerIndex index;
    std::vector<std::uint64_t> incarnations;
  };

  struct SeenRestart {
    std::uint64_t outdated = 0;  ///< The incarnation that was meant when another was last met there, or 0.
    std::uint64_t latest = 0;    ///< The incarnation of the last session that has opened there since, or 0.
    /// The successor whose chosen keys may be used though it has no name, or 0 for the next that is met.
    std::optional<std::uint64_t> accepted{};
  };

  struct BegunRestart {
    Peer peer{};
    Restart restart;
    Replacements earlier;
  };

  /// Points a number at another address, as `replace` does, but keeps no memory of the old one.
  Status renumber(Peer peer, const Address& address);
  /// Call before the address may come to mean another incarnation. The accesses that wait keep their meaning.
  void end_meaning(PeerIndex index);
  /// Gives the peers below `in_order_` entries in both arrays, so that any of them can be changed.
  void write_out_entries();
  /// Call when the number is about to stop standing for the address at `index`.
  void release_number(Peer peer, PeerIndex index);
  void note_lost_number(PeerIndex index);
  /// Call when the address gets a number.
  void note_listed(PeerIndex index);
  /// Call when the application names an incarnation.
  void identify(std::uint64_t incarnation);
  /// Moves the number, and begins to cut the old incarnation off from this vector's endpoints.
  Status begin_restart(Peer peer, const Address& address, std::uint64_t successor, bool is_only_suspected,
                       std::vector<Meeting> meetings, BegunRestart& begun);
  /// Waits until the address of every begun restart has answered or failed. It lets go of the lock meanwhile.
  void await_fences();
  Status finish_restart(BegunRestart& begun, Replacements& replaced);
  /// Returns the incarnation that has answered in the old one's place, or 0.
  std::uint64_t take_answer(const Restart& restart);
  /// The first incarnation that one of this vector's endpoints has last met there and that is `wanted`, or 0.
  std::uint64_t find_met(PeerIndex index, const auto& wanted) const;
  /// The incarnation with which one of them has a session there, or 0.
  std::uint64_t present_at(PeerIndex index) const;
  /// Refuses the incarnations that were said to have restarted, now that `present` has been met at the peer's address.
  void confirm_restart(PeerIndex index, std::uint64_t present);
  const std::vector<Address>& sorted_relays() const;
  /// The incarnations that the peer at `index` is known by: the one that is meant, and those last met there.
  Replacements incarnations_at(PeerIndex index, std::vector<Meeting> meetings) const;
  /// Those that a peer was known by before it moved, unless it is now known by another, or they are another peer's.
  std::vector<std::uint64_t> incarnations_before_move(Peer peer) const;
  /// Whether an address vector of this domain gives the incarnation for any address.
  bool is_named(std::uint64_t incarnation) const;

  PeerTable table_;
  Admission admission_;
  /// How many peers have a number equal to their index, and so need no entry in the two arrays. It grows while peers
  /// are inserted before any stranger calls, and falls to 0 for good when a number is replaced or removed.
  std::uint32_t in_order_ = 0;
  const std::uint32_t serial_ = domain().freed_numbers.next_vector();
  ChunkedArray<Entry<PeerIndex>, Peer> indexes_;
  PerPeer<Entry<Peer>> numbers_;
  PerPeer<std::uint64_t> incarnations_;
  /// Empty for as long as the endpoints themselves know, which they do while their first sessions last and agree. So an
  /// ordinary peer takes no memory here.
  PerPeer<std::optional<std::uint64_t>> first_met_;
  Time named_by_{};
  std::shared_ptr<const Milestones> milestones_;
  std::set<PeerIndex> restarts_, lost_numbers_;
  /// The incarnations that this vector's `restarted` has refused: for good, and until they are named.
  std::set<std::uint64_t> replaced_, unidentified_;
  /// The incarnations that were said to have restarted at their address while nobody answered there. The next session
  /// there shows which of them have been replaced.
  std::map<PeerIndex, Replacements> unconfirmed_;
  /// When each address was left by a restart whose old life nobody had met or named. That is whoever had it then.
  std::map<PeerIndex, Time> left_by_unknown_;
  std::map<Peer, Origin> origins_;
  /// The addresses that have had two incarnations, by a meeting or by the application's word.
  std::map<PeerIndex, SeenRestart> seen_restarts_;
  std::uint32_t numbers_given_ = 0;
  std::priority_queue<Peer, std::vector<Peer>, std::greater<>> free_numbers_;
  /// The addresses that may serve as relays. They are sorted when first searched, which most jobs never do.
  mutable std::vector<Address> relays_;
  mutable bool relays_sorted_ = false;
  std::unique_ptr<const paths::Guests> guests_;
};

/// Says who counts as a peer of this vector. It takes the lock.
void set_admission(AddressVector& peers, const Admission& admission);

}  // namespace sennit::fabric
