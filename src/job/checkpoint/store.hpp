// What one rank keeps, from epoch to epoch: its copies of the *committed* version, and of the *candidate* for the next.
//
// A rank commits a version only when every rank has all its copies of it. So if any rank has committed a version, every
// other has it too, committed or as its candidate. Each save and restore therefore begins with a vote, in which the
// highest committed version wins. Those who lag commit their candidate, and any other candidate is dropped.
#pragma once

#include <map>
#include <set>

#include "job/checkpoint/copy.hpp"
#include "job/checkpoint/ledger.hpp"

namespace sennit::checkpoint {

/// Bytes of another rank's copy that were not sent, since this rank's own copy has the same.
struct Hole {
  std::size_t offset = 0;
  Extent in_own_copy;
};

/// The parts of a version whose holes have been filled. A restore and a write to disk may come to that at once.
struct Filled {
  std::mutex mutex;
  std::set<Part> parts;
};

struct Version {
  /// Completes the copy of this part, if it has holes. Call it before looking at that.
  void fill_holes(Part part) const;

  std::uint64_t number = 0;  ///< The version's number, counting saves from 1. It is 0 until something has been saved.
  std::uint32_t parts = 0;
  std::map<Part, Copy> copies{};
  Part own_part = 0;  ///< The part from which holes are filled.
  std::map<Part, std::vector<Hole>> holes{};
  std::shared_ptr<Filled> filled{};  ///< Null only if there are no holes.
  bool has_all_copies = false;  ///< For a candidate: whether they have all arrived, so that a rank may have committed.
  Leavers placed_for{};         ///< The ranks without which the version has its full protection, as it was saved.
};

/// What a rank says at the start of a save or restore. The ranks' votes are combined by taking the largest of each
/// field.
struct Vote {
  /// The number of the rank's committed version, shifted left by 24 bits; the low bits hold how many parts that has.
  std::uint64_t latest = 0;
  /// 1 if the rank would know of any save: its `Ledger` lacks the name, or it has voted with a rank that had this set.
  std::uint64_t knows_history = 0;
};

/// The four `may_` options, each 0 or 1. The ranks' are combined like a `Vote`.
struct Allowed {
  std::uint64_t start_fresh = 0, lack_disks = 0, grow = 0, shrink = 0;
};

enum class NameFault : std::uint8_t { none, too_many, in_use };

class Store {
 public:
  /// All the stores of a process share its ledger.
  explicit Store(std::shared_ptr<Ledger> ledger, std::string name = {}, std::uint64_t disk_every = 0);

  Ledger& ledger() const { return *ledger_; }
  std::uint64_t name_hash() const { return name_hash_; }
  /// Each version whose number is a multiple of this goes to disk. It is 0 if the checkpoint has no folder.
  std::uint64_t disk_every() const { return disk_every_; }
  /// For messages: "the checkpoint", followed by its name if it has one.
  std::string title() const;
  /// Takes the name for as long as this store lasts. `follow` and `new_candidate` need that to have succeeded.
  NameFault claim_name();

  /// What this rank's caller allows. A procedure goes by `Procedure::allowed`.
  const Allowed& allowed() const { return allowed_; }
  void allow(const Allowed& allowed) { allowed_ = allowed; }

  Vote vote() const;
  /// Whether true votes can have this result, in a job whose versions have at most `most_parts`.
  bool is_possible(const Vote& result, std::uint32_t most_parts) const;
  void follow(const Vote& result);
  /// Notes `CheckpointOptions::copies`, for the labels of parcels.
  void set_copies(int copies) { copies_ = copies; }
  /// As those of `Ledger`.
  std::vector<ParcelLabel> needed_copies(const Leavers& leavers) const;
  Parcel pack(const ParcelLabel& label) const;
  /// What `Job::resize` calls before ranks leave. It is empty without a folder.
  const Ledger::Flush& flush() const { return flush_; }
  void flush_with(Ledger::Flush flush) { flush_ = std::move(flush); }
  /// Whether version 0 really means that nothing was saved, and not that all ranks which would know are gone. Valid
  /// after `follow`.
  bool knows_history() const { return knows_history_; }

  Version& committed() { return committed_; }
  const Version& committed() const { return committed_; }
  /// Starts the version after the committed one, with no copies yet.
  Version& new_candidate(std::uint32_t parts);
  void commit();
  /// Tells the ledger that the committed version is durable. There may be no candidate.
  void note_flushed() { claim_->set_flushed(); }
  /// Drops every version, to make way for one from disk. Until that is committed, the checkpoint counts as lost.
  void forget();
  /// Memory for a copy of the candidate. It is taken from the version before last, if that had this part.
  Copy allocate(Part part, std::size_t size_bytes);

 private:
  Version committed_, candidate_;
  std::map<Part, Copy> spare_;  ///< Copies that are of no more use, kept for their memory.
  std::shared_ptr<Ledger> ledger_;
  std::string name_;
  std::uint64_t name_hash_, disk_every_;
  int copies_ = 0;
  Allowed allowed_;
  Ledger::Flush flush_;
  /// The ledger reads the members above until this is destroyed.
  std::unique_ptr<Ledger::Claim> claim_;
  bool knows_history_ = false;
};

}  // namespace sennit::checkpoint
