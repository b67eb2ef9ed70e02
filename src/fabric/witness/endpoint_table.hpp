// The endpoints of one machine that hold one key, in memory that their processes share, so that an entry outlives its
// process. It has no lock and no owner.
//
// An entry is guarded by a random *ticket*, much as by a sequence lock: it is written while the ticket says so, and a
// reader trusts what it has read only if the ticket was the same before and after. A mark that others may make holds
// the ticket, so that a late one means nothing to the entry's next user.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "fabric/stack/machine_memory.hpp"
#include "sennit/time.hpp"

namespace sennit::fabric {

class EndpointTable {
 public:
  /// How many of an endpoint's latest peers are remembered, to be told of its exit without asking.
  static constexpr std::size_t kRecentPeers = 64;

  /// A reference to one use of one place in the table. Whatever is done through a stale one has no effect.
  struct Entry {
    std::size_t place = 0;
    std::uint64_t ticket = 0;
    Address address;
    std::uint64_t incarnation = 0;
  };

  explicit EndpointTable(const Secret& job_key);

  /// A number that is the same in all processes that share this table, and in no other. Holders of one key do not share
  /// it if they are different users, or in different namespaces. It is 0 if there is no table.
  std::uint64_t identity();

  /// Enters an endpoint, which must already have bound the address. In a full table it takes the place of the retired
  /// entry that has been gone the longest. Returns nothing if there is none, or no shared memory.
  /// `last_words` are those of an endpoint that is gone already.
  std::optional<Entry> add(const Address& address, std::uint64_t incarnation, std::uint64_t last_words = 0);
  void remove(const Entry& entry);
  bool holds(const Entry& entry) const;
  std::vector<Entry> entries() const;
  /// The same without a copy of the table, for what every process does periodically.
  void for_each(const std::function<void(const Entry&)>& visit) const;
  /// The names of the processes that made the entries which are not marked as gone.
  std::set<std::uint64_t> processes() const;
  std::optional<Entry> find(const Address& address) const;
  bool has_last_words(const Entry& entry) const;

  // For the endpoint itself.
  void add_peer(const Entry& entry, const Address& peer);
  void forget_peers(const Entry& entry);
  void set_last_words(const Entry& entry, std::uint64_t words);
  void mark_closed(const Entry& entry);

  // For witnesses.
  /// Whether the endpoint closed in good order.
  bool closed(const Entry& entry) const;
  std::vector<Address> peers(const Entry& entry) const;
  /// Records that a witness has seen the entry's address vacant, so that its last words are final.
  void mark_gone(const Entry& entry);
  /// Marks the entry as gone, and returns true, if a process has left last words in it and has ended since.
  bool mark_if_ended(const Entry& entry);
  /// Removes an entry that has been gone `since` then. If it has last words, that waits until `add` needs its place.
  void retire(const Entry& entry, Time since);
  std::optional<Time> retired_since(const Entry& entry) const;
  /// Returns true to the first `most` callers, of all processes.
  bool claim_announcement(const Entry& entry, std::uint64_t most);
  /// The number that the endpoint left for its peers, or nothing unless the entry is marked as gone.
  std::optional<std::uint64_t> last_words(const Entry& entry) const;
  /// When a witness last recorded that it is answering at the exited endpoint's address.
  Time tended_at(const Entry& entry) const;
  void tend(const Entry& entry, Time now);
  /// Returns true if no witness has swept the table within `gap`, and then records that the caller is doing so now.
  bool claim_sweep(Duration gap, Time now);

 private:
  struct Place;
  struct Layout;

  std::optional<Entry> read(std::size_t place) const;
  std::optional<Entry> add_in_free_place(const Address& address, std::uint64_t incarnation, std::uint64_t last_words);
  std::optional<Entry> longest_retired() const;

  MachineMemory memory_;
  Layout* layout_;
};

}  // namespace sennit::fabric
