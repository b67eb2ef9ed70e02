// A machine that leaves on notice takes its disk away. Where its team cannot first flush to disks that stay, it
// *bequeaths* the files of each latest version there to other machines of the job. That takes no collective, so it also
// works between two epochs, and for the files of a team that has left before.
#pragma once

#include <map>

#include "job/bootstrap/messages.hpp"
#include "job/checkpoint/disk/file_system.hpp"

namespace sennit::checkpoint {

/// Puts these questions to one heir's `take_bequest`, in order, and returns the last answer. Throws `std::system_error`
/// if any fails.
using AskHeir = std::function<bootstrap::Message(std::span<const bootstrap::Message>, std::size_t answer_bytes)>;

enum class Bequest : std::uint8_t {
  needless,  ///< This disk has no file of the version.
  taken,
  cramped,  ///< The files would fit, but leave no room for the next versions that are written there. None was sent.
};

/// Gives the heir what it lacks of the latest version in this checkpoint's folder, unless it has a later one. So
/// nothing is copied within a shared folder. `named` is as in `KernelFileSystem`. Throws `std::system_error` if the
/// files cannot be read or stored.
Bequest bequeath(const Path& named, const Path& folder, bool may_cramp, const AskHeir& ask);

/// The folders of the checkpoints within a team's.
std::vector<Path> checkpoints_in(ReadableFiles& files, const Path& team);
/// The teams' folders within the named one, by their berths. The first is that one itself.
std::map<std::uint64_t, Path> teams_in(ReadableFiles& files, const Path& named);

/// What an heir does. It adds only the missing files of versions, in the folders of checkpoints below the named one,
/// and removes only the versions that those replace.
bootstrap::Message take_bequest(ConstBytes question);
/// The named folder in such a question, or else an empty path.
Path named_in_bequest(ConstBytes question);

}  // namespace sennit::checkpoint
