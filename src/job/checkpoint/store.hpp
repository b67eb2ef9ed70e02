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
  std::uint64_t number = 0;  ///< 0 until something has been saved.
  std::uint32_t parts = 0;
  std::optional<Part> own{};  ///< The part that is this rank's. A replacement has none until it has restored.
  std::map<Part, Copy> copies{};
};

/// The ranks' votes are combined by taking the largest of each field.
struct Vote {
  std::uint64_t latest = 0;  ///< The number of the committed version, and in the low 24 bits that of its parts.
  /// The rank has been there since the job's start, or has taken part in a vote with one that had this set.
  std::uint64_t knows_history = 0;
  /// The rank has lived through a recovery without learning the history.
  std::uint64_t has_missed_history = 0;
};

class Store {
 public:
  /// `epoch` is the job's, as the store is made.
  explicit Store(std::uint32_t epoch) : first_epoch_(epoch), knows_history_(epoch == 0) {}

  Vote vote(std::uint32_t epoch) const;
  void follow(const Vote& result);
  /// After `follow`: whether version 0 means that nothing was saved. Otherwise all ranks that would know are gone.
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
