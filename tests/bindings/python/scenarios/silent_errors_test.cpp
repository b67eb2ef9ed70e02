// What cannot give the right answer must give an error.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    {.name = "python_accumulate_adds_masked_values", .script = "job 60 -n 1 -- $python $here/silent_errors.py masks"},
    {.name = "python_scalar_write_ignores_dtype", .script = "job 60 -n 1 -- $python $here/silent_errors.py scalars"},
    {.name = "python_sum_ignores_shapes", .script = "job 60 -n 2 -- $python $here/silent_errors.py shapes"},
    {.name = "python_list_changes_its_elements", .script = "job 60 -n 1 -- $python $here/silent_errors.py lists"},
    {.name = "python_broadcast_skips_record", .script = "job 60 -n 2 -- $python $here/silent_errors.py views"},
    {.name = "python_await_needs_free_executor", .script = R"sh(
      must job 60 -n 2 -- $python $here/silent_errors.py busy_executor
      trial() {
        pair 40 -- $python $here/silent_errors.py await_beside_threads $1 live; has 1 'the sum is 2'
        pair 40 -- $python $here/silent_errors.py await_beside_threads $1 killed; has 1 'the peer has failed'
      }
      control trial 2
      trial 32
    )sh"},
    {.name = "call_after_disagreement_succeeds", .script = R"sh(
      lab 2
      trial() {
        machines 2 $2 60 -n 4 -- $python $here/silent_errors.py overtaking $1
        for launcher in ${launchers[@]}; do must wait $launcher; done
      }
      control trial built_in 7000
      trial custom 7001
    )sh"},
    {.name = "python_view_of_fields_overwrites_others",
     .script = "job 60 -n 1 -- $python $here/silent_errors.py fields"},
    {.name = "python_with_swallows_failed_finish",
     .script = "job 60 -n 3 -- $python $here/silent_errors.py failed_finish"},
    {.name = "restart_hides_failure_after_finish", .script = R"sh(
      trial() { logged job 25 -n 3 --start-with 2 --restart 9 -- $python $here/silent_errors.py after_finish $1; is $? $1; }
      control trial 0
      trial 1
    )sh"},
    {.name = "mpich_mpirun_makes_jobs_of_one", .versions = {sennit::test::kMpich}, .script = R"sh(
      trial() { SENNIT_INTERFACE=lo logged timeout 30 mpirun -n $1 env -u LD_LIBRARY_PATH PYTHONPATH=$build/python /usr/bin/python3 -c 'import sennit; print("size", sennit.join().size)'; }
      control trial 1
      trial 4
      has 0 '^size 1'
      has + 'one of several'
    )sh"},
    {.name = "run_reads_padded_numbers_as_octal", .script = R"sh(
      must logged job 30 -n 012 --restart 08 -- printenv SENNIT_JOB_SIZE
      has 12 '^12$'
    )sh"},
};
