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
  void hear(std::span<const Entry> entries);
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
};

}  // namespace sennit::recovery
