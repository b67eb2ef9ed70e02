// A machine that leaves on notice takes its disk away, so it first *bequeaths* files to other machines of the job, its
// *heirs*. These are the questions that it asks of one heir, and their answers. They take no collective, so they also
// work between two epochs, and for checkpoints that no process has open. recovery/settlement.hpp decides what to give.
#pragma once

#include <map>
#include <set>

#include "job/bootstrap/messages.hpp"
#include "job/checkpoint/disk/format.hpp"

namespace sennit::checkpoint {

/// One of the files of a version.
struct VersionFile {
  auto operator<=>(const VersionFile&) const = default;
  std::string name() const;

  WriteId id;
  std::uint64_t number = 0;  ///< 0 for the ancestry, or a part's number plus one.
};
using VersionFiles = std::set<VersionFile>;

/// The files of this version that the disk has, intact or not, and where they are.
std::map<VersionFile, Path> files_of(FileSystem& files, const Path& folder, const WriteId& id);
/// Whether the entry is a folder of files that a restore may read.
bool is_version_folder(const Entry& entry);
/// An empty file with this path shows which other machines see a leaver's own folder.
Path probe_in(const Path& folder, std::uint64_t token);

/// The folders of the checkpoints within a team's.
std::vector<Path> checkpoints_in(ReadableFiles& files, const Path& team);
/// The teams' folders within the named one, by their berths. The first is that one itself.
std::map<std::uint64_t, Path> teams_in(ReadableFiles& files, const Path& named);

/// A checkpoint's folder on the disk of an heir. Each call throws `std::system_error` if it fails.
class HeirsFolder {
 public:
  /// Puts these questions to the heir's `take_bequest`, in order, and returns the last answer.
  using Ask = std::function<bootstrap::Message(std::span<const bootstrap::Message>, std::size_t answer_bytes)>;
  struct Look {
    std::uint64_t sees_probe = 0;
    std::uint64_t inherited_bytes = 0;  ///< How many that process has been sent by all leavers so far.
  };

  /// The paths are the heir's. `named` is as in `KernelFileSystem`.
  HeirsFolder(Path named, Path folder, Ask ask)
      : named_(std::move(named)), folder_(std::move(folder)), ask_(std::move(ask)) {}

  Look look(std::uint64_t probe_token);
  /// Has the heir read each of its files of the version that is `wanted` as a restore does, and returns the intact.
  VersionFiles intact_files(const WriteId& id, const std::function<bool(const VersionFile&)>& wanted);
  /// Sends those of these files that the heir lacks or has damaged. A version after `latest` stays uncommitted there.
  /// If they would fit, but leave no room for the next versions that are written there, it sends none and returns
  /// false, unless it `may_cramp` the disk.
  bool give(FileSystem& own, const std::map<VersionFile, Path>& files, const WriteId& latest, bool may_cramp);

  struct Question;

 private:
  bootstrap::Message message_of(Question question) const;
  bootstrap::Message ask(const Question& question, std::size_t answer_bytes);
  void send(OpenFile& file, Question question);

  const Path named_, folder_;
  const Ask ask_;
};

/// What an heir does. It adds only files of versions, in the folders of checkpoints below the named one. It replaces
/// only damaged files, and removes only the versions that a new one stems from.
bootstrap::Message take_bequest(ConstBytes question);

}  // namespace sennit::checkpoint
