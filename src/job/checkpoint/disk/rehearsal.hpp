// Runs the steps of a restore in one process, as a new job of one rank would that borrows these disks. No file changes.
#pragma once

#include "job/checkpoint/disk/steps.hpp"

namespace sennit::checkpoint {

struct Rehearsal {
  WriteId latest;                ///< The version that the job would look for, if any.
  std::optional<Error> refusal;  ///< Why it would not get that.
};

/// The `Survey` alone, of the borrowed disks and this machine's. Its only refusal is that of a second history.
Rehearsal rehearse_survey(FileSystem& own, Loans& loans, const Path& folder);
/// The whole restore, from the borrowed disks alone. `examine` is as in `Site`.
Rehearsal rehearse_restore(Loans& loans, const Path& folder, decltype(Site::examine) examine);

}  // namespace sennit::checkpoint
