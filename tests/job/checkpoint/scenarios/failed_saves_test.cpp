// A save that fails on one rank ends on all, with an error from which the job can go on.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    // One rank of a surviving job dies of an exception during a save. The others must get PeerFailed, and go on with
    // its replacement.
    {.name = "exception_amid_save_kills_survivors",
     .cases = {"kill", "memory", "throw"},
     .script = "job 40 -n 4 --restart 1 --grace 2 -- failing_saver $1 >$log; has 4 finished"},

    // If one rank's on_wait aborts the first save of an epoch, it ends on every rank, also on one that has its group
    // already.
    {.name = "first_save_outwaits_aborting_rank", .cases = {"second", "first"}, .script = R"sh(
      control ip address add 127.0.0.2/8 dev lo
      control nft 'add table ip cut; add chain ip cut in { type filter hook input priority 0; }'
      is "$(SENNIT_PROVIDERS=udp SENNIT_LOG=off job 60 -n 2 -- aborted_save $1)" '*has ended*'
    )sh"},

    // If one rank's on_wait throws in a save, the save fails on every rank, also if it is the first of its epoch.
    {.name = "first_save_outwaits_interrupted_rank",
     .cases = {"second", "first"},
     .script = "quiet_job 60 -n 2 -- interrupted_save $1 >$log; has 1 'has ended'"},

    // One rank crashes and is restarted. The others' next `save` must throw PeerFailed, and the checkpoint must not be
    // lost.
    {.name = "refresh_cancels_others_save", .script = R"sh(
      for delay in 2000 0 0 0; do job 20 -n 8 --restart 1 --grace 2 -- save_and_refresh $delay >$log; has 8 finished; done
      job 20 -n 3 --restart 1 -- left_group >$log; has + "told: rank 1 failed"
    )sh"},

    // Without `survive`, one thread calls `refresh` while another saves, and a rank is killed. A save that returns must
    // count.
    {.name = "save_returns_unsaved", .script = R"sh(
      trial() {
        SENNIT_LOG=off must job 60 -n 3 --restart 1 -- refresh_amid_save $1 >$log; has + 'rank 0'
        holds $(count 'rank 0: (the save of step 2 returned|restored step 1)') '<' 2
      }
      each trial control thread thread thread
    )sh"},

    // In a job without `survive`, one rank leaves `main` between `begin_save` and `end_save`, and is restarted. The
    // others must get PeerFailed, and go on.
    {.name = "exception_amid_save_kills_plain_job", .script = R"sh(
      trial() { job 30 -n 4 --restart 1 --grace 1 -- failing_plain_saver $1 >$log; has 4 finished; }
      each trial kill throw return throw return
    )sh"},
};
