// Keeps each rank's last words, which name its latest view, on the disk of its machine. A later launcher or rank of the
// same job there can then prove the exit (see membership/minority.hpp), although every earlier process is gone.
//
// A record is an empty file in a folder of the job's. Its name holds the words, so a change is one atomic `rename`. Its
// process keeps it locked, so whoever gets the lock knows that the words are final.
//
// A missing record proves nothing, but a stale one would let two sides go on. So a record counts only beside a *mark*
// of the same name in memory, which no rollback of a disk brings back. For that reason no write needs to be synced. The
// name is signed together with the identity of the file and of this boot, since a copy would not be locked.
// Once the words are final they can never be stale, and are signed for good.
// journal/proof-on-disk.md has the alternatives.
#pragma once

#include <filesystem>
#include <map>
#include <mutex>

#include "base/file_descriptor.hpp"
#include "base/secret.hpp"
#include "job/membership/view.hpp"

namespace sennit::recovery {

/// The records of one job on this machine. A disk that cannot be used costs only the proof.
class ViewRecords {
 public:
  struct Record {
    std::uint64_t incarnation = 0;  ///< That of the endpoint at `monitor`.
    std::uint64_t last_words = 0;
    membership::Slot slot = 0;
    Address monitor;
    std::uint16_t is_final = 0;  ///< 1 once the record's process is known to have ended.
  };

  ViewRecords(const Secret& job_key, std::string_view job_name);

  // These two touch no disk, so they return even while another thread is stuck in `keep`.
  /// From now on, only a record with these words is kept.
  void expect(std::uint64_t last_words);
  /// Sees to it that no record of this process with other words counts, or else throws `Error`.
  void void_stale();

  /// Makes or replaces this process's record. If it cannot, it removes the old one.
  void keep(const Record& record);
  /// Removes this process's record, when nobody can need it.
  void withdraw() noexcept;
  /// Returns the records of the processes that have ended, of one slot or else of all, and makes them outlast a reboot.
  std::vector<Record> final_records(std::optional<membership::Slot> slot = {}) const;
  /// Has the machine's witnesses answer for each of those processes.
  void publish_ended() const;
  /// Removes the records of the processes that have ended: those of one slot, or else all.
  void remove_ended(std::optional<membership::Slot> slot = {}) const;
  /// Whether the folder has a record of another process of this slot, ended or not.
  bool has_other_of(membership::Slot slot) const;

 private:
  struct Ended {
    std::filesystem::path path;
    Record record;
  };

  std::vector<Ended> ended(std::optional<membership::Slot> slot = {}) const;
  std::filesystem::path path_of(const Record& record, const FileDescriptor& file) const;
  void make_own_file();
  bool is_own(const std::filesystem::path& path) const;

  const Secret key_;
  const std::filesystem::path folder_;
  const std::string boot_;  ///< The id of this boot of the machine or container, or empty if there is none.
  FileDescriptor own_file_;
  mutable std::mutex mutex_;  ///< Guards the rest. It is never held during a call to the disk.
  std::filesystem::path own_path_;
  std::uint64_t expected_words_ = 0;
  std::map<std::uint64_t, std::filesystem::path> marks_;  ///< Those of this process, by their words.
};

}  // namespace sennit::recovery
