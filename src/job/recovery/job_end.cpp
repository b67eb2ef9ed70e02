#include "job/recovery/job_end.hpp"

#include "job/recovery/exit_status.hpp"

namespace sennit::recovery {

std::optional<Error> note_job_end(bootstrap::RankRecord& record, membership::Ending ending) {
  using enum membership::Ending;
  ending == finished ? record.note_finish() : record.note_end(ending == suspended);
  if (ending == suspended) run_again_after_exit();
  if (ending == finished || ending == suspended) return std::nullopt;
  deny_success_at_exit();
  if (ending == unsaved) {
    return Error(Errc::data_lost,
                 "all ranks have left on notice, and what they had saved is lost with them: give each checkpoint a "
                 "folder, from which a later job can go on");
  }
  return Error(Errc::data_lost,
               "the job has ended without the work of a team that is gone, or that had saved in an earlier job and was "
               "never formed: run it again with ranks for all its teams, or if its other teams do that work, join with "
               "`teams_redo_lost_work`");
}

}  // namespace sennit::recovery
