// A machine that leaves on notice takes its disk away. Where its team cannot first flush to disks that stay, it
// *bequeaths* the files of each latest version there to other machines of the job. That takes no collective, so it also
// works between two epochs, and for the files of a team that has left before.
#pragma once

#include "job/bootstrap/messages.hpp"
#include "job/checkpoint/disk/file_system.hpp"

namespace sennit::checkpoint {

/// Puts these questions to one heir's `take_bequest`, in order, and returns the last answer. Throws `std::system_error`
/// if any fails.
using AskHeir = std::function<bootstrap::Message(std::span<const bootstrap::Message>, std::size_t answer_bytes)>;

/// Gives the heir what it lacks of the latest version in this checkpoint's folder, unless it has a later one. So
/// nothing is copied within a shared folder. `named` is as in `KernelFileSystem`. Returns whether this disk has any
/// file of that version.
bool bequeath(const Path& named, const Path& folder, const AskHeir& ask);

/// What an heir does. It adds only the files of versions, and removes only the versions that those replace.
bootstrap::Message take_bequest(ConstBytes question);
/// The named folder in such a question, or else an empty path.
Path named_in_bequest(ConstBytes question);

}  // namespace sennit::checkpoint
