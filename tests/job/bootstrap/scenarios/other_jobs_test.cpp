// A process never takes part in a job that is not its own.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    // A script runs two jobs on two machines, with and without SENNIT_PORT. The first job's rank 1 ends before its
    // rank 0.
    {.name = "fixed_port_reaches_next_job", .script = R"sh(
      lab 2
      trial() {
        for host in 0 1; do
          for stage in A B; do
            SENNIT_PORT=$2 netlab on $host timeout 70 \
              sennit run --name $stage -n 2 --nodes 2 --node-rank $host --root h0:$1 -- injecting_stage $stage $3 $4
          done >>$log &
        done
        wait
        has 1 'stage B: rank 1 received the message of stage B'; has 0 pending
      }
      together trial "7000 0 exit inject" "7001 0 crash inject" "7002 0 crash receive" \
        "7003 9003 exit inject" "7004 9004 crash inject" "7005 9005 crash receive"
    )sh"},

    // Job A runs on hosts 0, 1 and 2, loses host 0, and replaces it by host 3. Host 0 comes back, and job B is started
    // on
    // hosts 0, 4 and 5. So the jobs share no machine. Then each loses its rank 0.
    {.name = "replacement_joins_another_job", .script = R"sh(
      lab 6
      launch() { netlab on $2 sennit run -n 3 --nodes 3 --node-rank $3 "${@:4}" -- name_keeper $1 &>>$log & }
      for node in 0 1 2; do launch A $node $node --root $(netlab addr 0):7000; first=${first:-$!}; done
      control await 20 3 'job A epoch 0'
      netlab on 0 kill -KILL $(pid_of A0)
      wait $first
      launch A 3 0 --join $(netlab addr 1):7000
      control await 20 3 'job A epoch 1'
      sleep 12
      for place in "0 0" "4 1" "5 2"; do launch B $place --root $(netlab addr 0):7000 --restart 1; done
      control await 20 3 'job B epoch 0'
      netlab on 3 kill -KILL $(pid_of A0)
      sleep 2
      netlab on 0 kill -KILL $(pid_of B0)
      await 20 3 'job B epoch 1: .* job B'
      has 3 'job B epoch 1: .* job B'; has 0 'job B .* data of job A'
    )sh"},

    // A restarted rank's join either takes it back into the job, or fails.
    {.name = "restarted_root_joins_nothing", .cases = {"1", "0"}, .script = R"sh(
      export WORLD_SIZE=2 MASTER_ADDR=127.0.0.1 MASTER_PORT=7000
      RANK=$((1 - $1)) "$python" "$here/returning_rank.py" stays &
      RANK=$1 py 30 returning_rank.py crashes
      RANK=$1 py 40 returning_rank.py returns >$log
      has + ^right
    )sh"},
};
