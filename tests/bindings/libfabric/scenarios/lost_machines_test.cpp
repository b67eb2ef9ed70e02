// Without ULFM, a job ends when a machine is lost, whatever its ranks wait in. A rank that is only paused ends nothing.
#include "scenario/scenario.hpp"

namespace sennit::test {

static const Scenarios kTable{
    {.name = "mpi_farm_outlasts_lost_worker",
     .cases = {"cut", "pause", "outage_in_pause", "detour", "longer_timeout"},
     .versions = {kDebian, kOpenMpi5},
     .script = R"sh(
      . "$here/mpi.sh"
      compile shots
      lab 3
      [[ $1 != longer_timeout ]] || flags="-x SENNIT_PEER_TIMEOUT=60s"
      [[ $1 != outage_in_pause ]] || flags="-x SENNIT_PEER_TIMEOUT=20s"
      logged across 75 h0,h1,h2 --mca mpi_yield_when_idle 1 $flags -np 3 $program &
      control await 30 1 '^got shot 1'
      sleep 0.7 # The workers are amid their next shots.
      case $1 in
        cut)
          control netlab cut 2
          await 11s 1 'the machine of MPI rank 2 on host h2 is lost' || fail "the loss was not named in time"
          wait $!
          is $? 1
          exit ;;
        pause) id=$(netlab on 2 pgrep -x shots); control netlab on 2 kill -STOP $id; sleep 13; netlab on 2 kill -CONT $id ;;
        outage_in_pause)
          id=$(netlab on 2 pgrep -x shots); control netlab on 2 kill -STOP $id
          sleep 8; netlab cut 2; sleep 13; netlab heal
          netlab on 2 kill -CONT $id ;;
        detour) netlab cut 0 2; sleep 13; netlab heal ;;
        longer_timeout) netlab cut 2; sleep 13; netlab heal ;;
      esac
      must wait $!
      has 12 ^got
    )sh"},
    {.name = "mpi_futures_outlast_lost_worker", .script = R"sh(
      . "$here/mpi.sh"
      needs mpi4py "$python" -c 'import mpi4py'
      lab 3
      MPI4PY_RC_THREAD_LEVEL=serialized logged across 75 h0,h1,h2 --mca mpi_yield_when_idle 1 -np 3 \
        "$python" -m mpi4py.futures "$here/programs/futures.py" &
      control await 40 1 ^started
      sleep 1
      control netlab cut 2
      wait $!
      is $? 1
      has + 'MPI rank 2 on host h2'
    )sh"},
    {.name = "mpi_job_on_second_adapter_never_ends", .versions = {kDebian, kOpenMpi5, kMpich}, .script = R"sh(
      . "$here/mpi.sh"
      compile steps_and_result
      export SENNIT_INTERFACE=eth0,eth1 OMPI_MCA_mpi_yield_when_idle=1
      trial() {
        export NETLAB=lab$1
        RAILS=2 lab 3
        TMPDIR=$(mktemp -d) logged across 60 h0,h1,h2 -np 3 $program $tmp/result$1 $tmp/struck$1 &
        control await 30 1 ^started
        control netlab unplug 2 $1
        touch struck$1
        wait $!
        is $? $2
        must test -e result$1
      }
      together trial "1 0" "0 1"
    )sh"},
    {.name = "mpi_start_hides_lack_of_memory", .script = R"sh(
      . "$here/mpi.sh"
      compile nothing
      limited() { logged "${@:2}" -np 2 bash -c "ulimit -v $1; exec $program"; }
      lab 2
      for limit in $(seq 320000 20000 460000); do
        without_sennit limited $limit across 30 h0,h1 || continue
        limited $limit across 30 h0,h1 || has + 'memory|ulimit'
        tried=1
      done
      control test "$tried"
    )sh"},
};

}  // namespace sennit::test
