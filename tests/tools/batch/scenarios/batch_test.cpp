// The example's batch script takes jobs through faults on a real Slurm, whose record must then be true.
#include "scenario/scenario.hpp"

namespace sennit::test {

static const Scenarios kTable{
    {.name = "farm_is_completed_after_fault",
     .cases = {"crash", "lost_node", "lost_batch_host", "time_limit", "notice_to_steps", "inherited_variables",
               "most_nodes_lost"},
     .script = R"sh(
      . "$here/slurm.sh"
      cluster 4
      case $1 in
        crash)
          start_farm 300 --nodes 3 --ntasks-per-node 2
          signal_rank KILL 1
          ends COMPLETED 0
          has 1 'signal 9.*restarting it' ;;
        lost_node)
          start_farm 100 --nodes 3
          lose 3
          ends COMPLETED 0
          has + 'on 2 ranks' ;;
        lost_batch_host)
          start_farm 100 --nodes 3
          is "$(field BatchHost)" h1
          lose 1
          ends COMPLETED 1 ;;
        time_limit)
          start_farm 500 --nodes 3 --time 60
          control slurm scontrol update JobId=1 TimeLimit=5
          within 100 has_reached 1 'it is requeued' || fail "no notice came"
          within 100 eval '[[ $(field State) == PENDING ]]' && control slurm scontrol update JobId=1 TimeLimit=60
          ends COMPLETED 1 ;;
        notice_to_steps)
          start_farm 100 --nodes 3
          control slurm scancel --signal TERM 1
          ends COMPLETED 1 ;;
        inherited_variables) # From the user's shell, and from a job that has submitted this one.
          SQUEUE_FORMAT=%j SQUEUE_PARTITION=other SLURM_RESTART_COUNT=2 SLURM_ARRAY_JOB_ID=7 SLURM_ARRAY_TASK_ID=1 \
            start_farm 100 --nodes 3
          control slurm scancel --batch --signal TERM 1
          ends COMPLETED 1 ;;
        most_nodes_lost)
          start_farm 200 --nodes 1-3 --ntasks-per-node 2
          lose 2; lose 3
          ends COMPLETED 1 ;;
      esac
      has_right_image
    )sh"},
    {.name = "cancelled_job_stays_cancelled", .script = R"sh(
      . "$here/slurm.sh"
      cluster 2
      start_farm 1000 --nodes 2
      is "$(slurm squeue --noheader --steps 1.0 --Format StepName:0)" guard
      control slurm scancel 1
      ends CANCELLED 0
    )sh"},
    {.name = "requeued_job_begins_no_new_history", .script = R"sh(
      . "$here/slurm.sh"
      cluster 2
      start_farm 1000 --nodes 2
      control slurm scancel --batch --signal TERM 1
      control await 100 1 'it is requeued'
      mv night elsewhere
      ends FAILED 1
      has + SENNIT_MAY_START_FRESH
      has 1 '^0 of'
    )sh"},
    {.name = "record_is_true_of_program",
     .cases = {"fails_at_once", "fails_for_ever", "is_awaited_in_vain", "is_awaited_by_team", "is_done_without",
               "fails_after_finish", "has_late_notice", "dies_inside_finish"},
     .script = R"sh(
      . "$here/slurm.sh"
      needs "the Python package" "$python" -c 'import sennit'
      cluster 3
      SENNIT_MAY_START_FRESH=1 submit --nodes 3 -- --restart 1 "$python" "$here/endings.py" $1
      case $1 in
        is_done_without | has_late_notice) ends COMPLETED 0 ;;
        dies_inside_finish) ends COMPLETED 1; has 0 'waits for replacements'; has 5 '^result' ;;
        *) ends FAILED 0; has 1 'the job has failed with status [13]' ;;
      esac
    )sh"},
    {.name = "one_line_sets_mpi_up_under_srun", .versions = {kDebian, kOpenMpi5, kMpich}, .script = R"sh(
      . "$here/slurm.sh"
      . "$project/tests/bindings/libfabric/scenarios/mpi.sh"
      from=$here compile steps
      cluster 2
      touch go
      unset FI_PROVIDER_PATH
      FI_SENNIT_REPORT=1 passes ^finished slurm timeout 60 "$sennit" srun -N 2 -n 2 $program
      has + 'sennit: endpoint .* closed.* sessions_opened'
    )sh"},
    {.name = "ulfm_job_outlasts_node_that_is_down", .versions = {kOpenMpi5}, .script = R"sh(
      . "$here/slurm.sh"
      . "$project/tests/bindings/libfabric/scenarios/mpi.sh"
      from=$project/tests/bindings/libfabric/scenarios/programs compile endings
      cluster 3
      submit --nodes 3 --ntasks-per-node 1 -- --mpi -- --with-ft ulfm --bind-to none --mca mpi_yield_when_idle 1 \
        $program finish 1
      control await 100 3 ^started
      lose 3
      control await 100 1 'Node failure on h3'
      sleep 3
      touch go
      ends COMPLETED 0
      has 2 ^finished
    )sh"},
    {.name = "mpi_job_has_true_record",
     .cases = {"finish", "crash", "notice", "lost_node", "lost_batch_host"},
     .script = R"sh(
      . "$here/slurm.sh"
      . "$project/tests/bindings/libfabric/scenarios/mpi.sh"
      from=$here compile steps
      cluster 4
      submit --nodes 3 --ntasks-per-node 1 -- --mpi -- --bind-to none --mca mpi_yield_when_idle 1 $program
      control await 100 1 '^step 10$'
      case $1 in
        crash) signal_rank KILL 2 steps; ends FAILED 0; exit ;;
        notice) control slurm scancel --batch --signal TERM 1 ;;
        lost_node) lose 3 ;;
        lost_batch_host) lose 1 ;;
      esac
      if [[ $1 == finish ]]; then touch go; ends COMPLETED 0; else ends COMPLETED 1; fi
      has 1 ^finished
    )sh"},
};

}  // namespace sennit::test
