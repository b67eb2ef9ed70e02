// One real rank joins a job of 65,536, whose other ranks are only addresses on loopback.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    // The second process gets the same table, and so finds what the first has stored.
    {.name = "rank_of_65536_takes_16_mib", .cases = {"64 survive", "192 survive", "64 plain"}, .script = R"sh(
      export SENNIT_INTERFACE=lo WORLD_SIZE=65536 SENNIT_JOB_ROOT=127.0.0.1:7000
      large_job $1 &
      for rank in 65534 65535; do RANK=$rank large_job $2 >>$log & done
      await 20 2 ^own; cat $log; has 2 ^own
      holds "$(awk '/^own/ { print $2 }' $log | sort -n | tail -n 1)" '<' 16
      holds "$(awk '$4 > 1000000 && $7 == 2' /proc/sysvipc/shm | wc -l)" '>=' 2
    )sh"},
    {.name = "old_records_take_no_memory", .script = R"sh(
      export SENNIT_INTERFACE=lo WORLD_SIZE=65536
      for launch in 1 2; do
        [[ $launch == 1 ]] || (cd /var/tmp/sennit-$EUID/* && seq 20000 | xargs touch) || exit 2
        unshare --net --pid --kill-child bash -c 'ip link set lo up; export SENNIT_JOB_ROOT=127.0.0.1:7000
          large_job 64 & for rank in 65534 65535; do RANK=$rank large_job survive & done; wait' >>$log &
        await 20 $((2 * launch)) ^own
      done
      cat $log; has 4 ^own
      holds "$(awk '/^own/ { print $2 }' $log | sort -n | tail -n 1)" '<' 16
    )sh"},
};
