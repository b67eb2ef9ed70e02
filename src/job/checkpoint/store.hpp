// What one rank keeps, from epoch to epoch: its copies of the *committed* version, and of the *candidate* for the next.
//
// A rank commits a version only when every rank has all its copies of it. So if any rank has committed a version, every
// other has it too, committed or as its candidate. Each save and restore therefore begins with a vote, in which the
// highest committed version wins. Those who lag commit their candidate, and any other candidate is dropped.
#pragma once

#include <map>

#include "job/checkpoint/copy.hpp"

namespace sennit::checkpoint {

struct Version {
  std::uint64_t number = 0;  ///< The version's number, counting saves from 1. It is 0 until something has been saved.
  std::uint32_t parts = 0;
  std::optional<Part> own{};  ///< The part that is this rank's. A replacement has none until it has restored.
  std::map<Part, Copy> copies{};
};

/// What a rank says at the start of a save or restore. The ranks' votes are combined by taking the largest of each
/// field.
struct Vote {
  /// The number of the rank's committed version, shifted left by 24 bits; the low bits hold how many parts that has.
  std::uint64_t latest = 0;
  /// 1 if the rank would know of any save: it has been there since the job's start, or has voted with a rank that had
  /// this set.
  std::uint64_t knows_history = 0;
  /// 1 if the rank has lived through a recovery without learning whether anything was ever saved.
  std::uint64_t has_missed_history = 0;
};

class Store {
 public:
  /// `epoch` is the job's epoch at the time when the store is made. A process that has been in the job since its start
  /// has taken part in every save, so if it has only now made its store, there has been none.
  Store(std::uint32_t epoch, bool is_founder) : first_epoch_(epoch), knows_history_(is_founder) {}

  Vote vote(std::uint32_t epoch) const;
  /// Whether true votes can have this result, in a job that has shrunk to `ranks` from `most_parts`.
  bool is_possible(const Vote& result, std::uint32_t ranks, std::uint32_t most_parts) const;
  void follow(const Vote& result);
  /// Whether version 0 really means that nothing was saved, and not that all ranks which would know are gone. Valid
  /// after `follow`.
  bool knows_history() const { return knows_history_; }

  Version& committed() { return committed_; }
  const Version& committed() const { return committed_; }
  /// Starts the version after the committed one, with no copies yet.
  Version& new_candidate(std::uint32_t parts, Part own);
  void commit();
  /// Memory for a copy of the candidate. It is taken from the version before last, if that had this part.
  Copy allocate(Part part, std::size_t size_bytes);

 private:
  Version committed_, candidate_;
  std::map<Part, Copy> spare_;  ///< Copies that are of no more use, kept for their memory.
  std::uint32_t first_epoch_;
  bool knows_history_;
};

}  // namespace sennit::checkpoint
