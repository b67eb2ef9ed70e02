// The folders that the job's checkpoints have named, as far as one process knows: its own, and those that it has heard
// of. None is ever forgotten, since a closed checkpoint is still on disk.
#pragma once

#include "job/bootstrap/messages.hpp"
#include "job/checkpoint/ledger.hpp"
#include "sennit/checkpoint.hpp"

namespace sennit::recovery {

class JobFolders {
 public:
  struct Entry {
    std::string path;
    int copies = CheckpointOptions().copies;
    /// The team and the checkpoint for which the process has named it. It is empty if that has only heard of it.
    std::string use{};
  };

  explicit JobFolders(const checkpoint::Ledger& ledger) : ledger_(ledger) {}

  /// Each path, with the most `copies` that any checkpoint has asked for there.
  std::map<std::string, int> all() const;
  /// Whether the program is past the point at which it names them: it has named one, or has begun its work without.
  bool are_named() const;
  void hear_that_they_are_named() { are_named_ = true; }
  /// Whether other machines have several paths for one checkpoint, and no process of this one has given its own.
  bool lacks_own_path() const;
  /// `is_from_here` is whether a process of this machine has sent them.
  void hear(std::span<const Entry> entries, bool is_from_here = false);
  /// Appends as many as fit. Returns whether all have.
  bool append_to(bootstrap::Message& message, std::size_t most_bytes) const;
  static std::vector<Entry> parse(ConstBytes bytes);
  /// The ranks of a team may each have another path for a checkpoint's folder. This is the one under which a restore
  /// would look on the disk of the process that has sent these entries.
  std::string path_at(std::span<const Entry> others, const std::string& path) const;

 private:
  std::vector<Entry> own() const;

  const checkpoint::Ledger& ledger_;
  std::map<std::string, int> heard_;
  std::map<std::string, std::string> path_by_use_;  ///< The first that it has heard of.
  bool are_named_ = false, paths_differ_ = false, has_neighbours_path_ = false;
};

}  // namespace sennit::recovery
