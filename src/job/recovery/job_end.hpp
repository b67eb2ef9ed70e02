// What the way in which a job has ended means for a process of it, whether that was a member or a spare.
#pragma once

#include "job/bootstrap/rank_record.hpp"
#include "job/membership/ending.hpp"

namespace sennit::recovery {

/// Sets the process's exit status, and tells its launcher. Returns the error for the program if work was lost.
[[nodiscard]] std::optional<Error> note_job_end(bootstrap::RankRecord& record, membership::Ending ending);

}  // namespace sennit::recovery
