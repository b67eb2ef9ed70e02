// A job's destructor can neither see the status with which its process will exit, nor throw. These let it act at the
// exit instead. They do nothing in a forked child.
#pragma once

#include <functional>

namespace sennit::recovery {

/// Has `finish` called if the process exits with status 0, or joins another job.
void finish_at_exit(std::function<void()> finish);
/// Makes those calls now.
void finish_earlier_jobs();
/// Turns an exit with status 0 into one with `kExitRunAgain`.
void run_again_after_exit();
/// Turns an exit with either status into one with status 1.
void deny_success_at_exit();
/// What those two have made of the status 0.
int exit_status() noexcept;

}  // namespace sennit::recovery
