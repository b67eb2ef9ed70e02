// Jobs that revoke and shrink. The stencil is the example, and ulfm.sh checks its answer.
#include "scenario/scenario.hpp"

namespace sennit::test {

static const Scenarios kTable{
    {.name = "ulfm_survivors_are_killed", .versions = {kOpenMpi5}, .cores = 4, .script = R"sh(
      . "$here/mpi.sh"
      compile revoke_and_shrink
      lab 4
      says 'FINISHED with 3 ranks' across 25 h0,h1,h2,h3 --with-ft ulfm --mca async_mpi_finalize 1 -np 4 $program kill halo
      has 0 WRONG
    )sh"},
    {.name = "stencil_survives_killed_rank",
     .cases = {"0", "1", "3"},
     .versions = {kOpenMpi5},
     .cores = 4,
     .script = R"sh(
      . "$here/ulfm.sh"
      stencil 3 signal_ranks KILL $1
    )sh"},
    {.name = "stencil_survives_lost_machine", .cases = {"1", "3"}, .versions = {kOpenMpi5}, .cores = 4, .script = R"sh(
      . "$here/ulfm.sh"
      stencil 3 netlab cut $1
      has 1 "MPI rank $1 on host h$1 has failed: .*SENNIT_PEER_TIMEOUT"
    )sh"},
    // Exits are proved, so they need no majority. The last rank must outlast the peer timeout.
    {.name = "stencil_survives_all_ranks_but_one", .versions = {kOpenMpi5}, .cores = 4, .script = R"sh(
      shape="200000 256"
      . "$here/ulfm.sh"
      kill_three() { for host in 0 1 2; do signal_ranks KILL $host; done; }
      SENNIT_PEER_TIMEOUT=2s stencil 1 kill_three
    )sh"},
    // mpirun would end the job when a keepalive failed, which takes too long to wait for.
    {.name = "launcher_sends_no_keepalives", .versions = {kOpenMpi5}, .cores = 4, .script = R"sh(
      . "$here/ulfm.sh"
      look() { netlab on 0 ss -Htno dst "$(netlab addr 2)" >connections; }
      stencil 4 look
      has + ESTAB connections
      has 0 keepalive connections
    )sh"},
    // The two ranks that are cut off still hear each other, and must not finish too.
    {.name = "stencil_minority_stops", .versions = {kOpenMpi5}, .cores = 4, .script = R"sh(
      . "$here/ulfm.sh"
      slots=2 stencil 6 netlab cut 2
      is "$(ranks_on 2)" ""
    )sh"},
    {.name = "stencil_ignores_woken_rank", .versions = {kOpenMpi5}, .cores = 4, .script = R"sh(
      . "$here/ulfm.sh"
      pause() { signal_ranks STOP 2; { await 20 1 "going on" && signal_ranks CONT 2; } & }
      stencil 3 pause
    )sh"},
    {.name = "stencil_outlasts_short_outage", .versions = {kOpenMpi5}, .cores = 4, .script = R"sh(
      . "$here/ulfm.sh"
      outage() { netlab cut 2; sleep 3; netlab heal; }
      stencil 4 outage
    )sh"},
    {.name = "ulfm_verdict_waits_for_computing_ranks", .versions = {kOpenMpi5}, .cores = 2, .script = R"sh(
      . "$here/busy_workers.sh"
      flags="--with-ft ulfm" lose_last_host 9 h0:3,h1:3,h2:3 8 7 6
    )sh"},
    {.name = "ulfm_verdict_outlasts_its_sender", .versions = {kOpenMpi5}, .script = R"sh(
      . "$here/mpi.sh"
      compile orphaned_verdict
      lab 3
      export SENNIT_DETOURS=0 SENNIT_PEER_TIMEOUT=3s
      logged across 90 h0,h1,h2 --with-ft ulfm --mca mpi_yield_when_idle 1 -np 3 $program &
      control await 40 3 ^started
      control netlab on 2 nft "table ip cut { chain in { type filter hook input priority 0;
                                 ip saddr $(netlab addr 0) ip protocol udp drop; }; }"
      touch cut
      control await 30 1 'rank 0 has lost rank 2'
      sleep 6  # Rank 1's library has then given rank 0 up, and has dropped whatever it had not delivered.
      touch crashed
      await 20 1 'rank 1 has lost rank 2' || fail "rank 1 still waits"
    )sh"},
    {.name = "lost_daemon_ends_ulfm_job",
     .versions = {kOpenMpi5},
     .cores = 4,
     .open = "The launcher ends the survivors too",
     .script = R"sh(
      . "$here/ulfm.sh"
      lose_daemon() { netlab on 3 kill -KILL $(netlab on 3 pgrep -x prted) $(ranks_on 3); }
      control stencil 3 signal_ranks KILL 3
      stencil 3 control lose_daemon
    )sh"},
    {.name = "ulfm_window_calls_succeed_at_dead_rank",
     .cases = {"get", "add", "put", "request"},
     .versions = {kOpenMpi5},
     .script = R"sh(
      . "$here/mpi.sh"
      compile dead_target
      lab 3
      trial() { rm -f done; says "RESULT $1 $3" across 20 h0,h1,h2 --with-ft ulfm --mca mpi_yield_when_idle 1 -np 3 $program $1 $2; }
      control trial $1 0 "succeeded with $([[ $1 == put ]] || echo 77)"
      trial $1 9 failed
    )sh"},
    {.name = "ulfm_failed_lock_stays_held", .versions = {kOpenMpi5}, .script = R"sh(
      . "$here/mpi.sh"
      compile lock_after_loss
      lab 3
      trial() { rm -f done; says "rank 2's lock" across 25 h0,h1,h2 --with-ft ulfm --mca mpi_yield_when_idle 1 -np 3 $program $1; }
      control trial 0
      trial 1
    )sh"},
    {.name = "ulfm_isendrecv_outlasts_dead_rank", .versions = {kOpenMpi5}, .script = R"sh(
      . "$here/mpi.sh"
      compile dead_partner
      lab 3
      trial() { rm -f done; says "RESULT $1 $3" across 20 h0,h1,h2 --with-ft ulfm --mca mpi_yield_when_idle 1 -np 3 $program $1 $2; }
      control trial isendrecv 0 'succeeded with 11'
      control trial sendrecv 9 failed
      each trial {isendrecv,ireplace}" 9 failed"
    )sh"},
    {.name = "ulfm_inter_shrink_hangs",
     .versions = {kOpenMpi5},
     .open = "Open MPI cannot shrink an intercommunicator",
     .script = R"sh(
      . "$here/mpi.sh"
      compile inter_shrink
      lab 2
      trial() { passes ^shrunk across 15 h0:2,h1:2 --with-ft ulfm --mca mpi_yield_when_idle 1 -np 4 $program "$@"; }
      control trial world
      trial
    )sh"},
};

}  // namespace sennit::test
