// What one rank keeps, from epoch to epoch: its copies of the *committed* version, and of the *candidate* for the next.
//
// A rank commits a version only when every rank has all its copies of it. So if any rank has committed a version, every
// other has it too, committed or as its candidate. Each save and restore therefore begins with a vote, in which the
// highest committed version wins. Those who lag commit their candidate, and any other candidate is dropped.
#pragma once

#include <map>

#include "job/checkpoint/copy.hpp"
#include "job/checkpoint/ledger.hpp"

namespace sennit::checkpoint {

struct Version {
  std::uint64_t number = 0;  ///< The version's number, counting saves from 1. It is 0 until something has been saved.
  std::uint32_t parts = 0;
  std::map<Part, Copy> copies{};
};

/// What a rank says at the start of a save or restore. The ranks' votes are combined by taking the largest of each
/// field.
struct Vote {
  /// The number of the rank's committed version, shifted left by 24 bits; the low bits hold how many parts that has.
  std::uint64_t latest = 0;
  /// 1 if the rank would know of any save: its `Ledger` misses nothing, or it has voted with a rank that had this set.
  std::uint64_t knows_history = 0;
  Ledger::Epoch met_in = 0;  ///< The checkpoint's `Ledger::Hold::met_in`, or 0 without a hold.
  /// The `Ledger::met_since` of the other checkpoints. Any rank's is true, so the largest is too.
  Ledger::Epoch others_met_since = 0;
};

class Store {
 public:
  /// All the stores of a process share its ledger.
  explicit Store(std::shared_ptr<Ledger> ledger) : ledger_(std::move(ledger)) {}

  Vote vote() const;
  /// Whether true votes can have this result, in a job that has shrunk to `ranks` from `most_parts`.
  bool is_possible(const Vote& result, std::uint32_t ranks, std::uint32_t most_parts) const;
  void follow(const Vote& result);
  /// Call once every rank is known to have followed a vote in this epoch.
  void note_met_in(std::uint32_t epoch);
  /// Whether version 0 really means that nothing was saved, and not that all ranks which would know are gone. Valid
  /// after `follow`.
  bool knows_history() const { return knows_history_; }

  Version& committed() { return committed_; }
  const Version& committed() const { return committed_; }
  /// Starts the version after the committed one, with no copies yet.
  Version& new_candidate(std::uint32_t parts, std::uint32_t epoch);
  void commit();
  /// Memory for a copy of the candidate. It is taken from the version before last, if that had this part.
  Copy allocate(Part part, std::size_t size_bytes);

 private:
  Version committed_, candidate_;
  std::map<Part, Copy> spare_;  ///< Copies that are of no more use, kept for their memory.
  std::shared_ptr<Ledger> ledger_;
  std::unique_ptr<Ledger::Hold> hold_;  ///< Set while there is a committed version or a candidate.
  bool knows_history_ = false;
};

}  // namespace sennit::checkpoint
