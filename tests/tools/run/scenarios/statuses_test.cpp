// Which failure gives `sennit run` its status, and when its grace ends a job.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    {.name = "later_failure_hides_first_status", .script = R"sh(
      trial() { logged job 60 -n 2 -- fails_later "$@"; is $? 137; }
      control trial
      trial lets-go
    )sh"},

    {.name = "python_with_gives_bystanders_status", .cases = {"barrier", "receive"}, .script = R"sh(
      trial() { for _ in {1..8}; do logged job 60 -n 4 -- "$python" "$here/exits_in_with.py" "$@"; is $? 42; done; }
      control trial plain $1
      trial with $1
    )sh"},

    {.name = "starting_spare_ends_recovered_job", .script = R"sh(
      trial() { logged job 90 --grace 4 -n 5 --start-with 3 -- "$python" "$here/recovered_rank.py" $1; has 3 ^finished; }
      control trial prompt
      trial slow
    )sh"},

    {.name = "run_waits_for_written_off_rank", .script = R"sh(
      trial() { logged job 70 --grace 4 -n 5 "$@" -- "$python" "$here/recovered_rank.py" stuck; is $? 137; }
      control trial
      trial --start-with 4
    )sh"},

    {.name = "run_waits_for_rank_behind_script", .script = R"sh(
      logged job 90 --grace 4 -n 5 --start-with 4 -- sh -c '"$@"; exit $?' sh "$python" "$here/recovered_rank.py" stuck
      is $? 137
    )sh"},

    // Rank 0 has left the job in good order, and fails only after rank 1 has.
    {.name = "run_prefers_later_failure", .script = R"sh(
      cat >rank.py <<'END'
import os, sennit, sys, time
def await_file(name):
    while not os.path.exists(name + sys.argv[1]):
        time.sleep(0.01)
with sennit.join() as job:
    job.barrier()
    if job.rank == 1:
        await_file("left")
        {"exit": sys.exit, "_exit": os._exit, "abort": lambda _: os.abort()}[sys.argv[1]](134)
open("left" + sys.argv[1], "w").close()
await_file("failed")
sys.exit(5)
END
      ulimit -c 0
      trial() {
        : >"$log"
        logged job 60 -n 2 -- "$python" rank.py $1 &
        control await 50 1 'run: rank 1'; touch failed$1
        wait $!; is $? 134
      }
      control trial exit
      each trial abort _exit
    )sh"},
};
