// Firewalls that open a range of ports, and ports that are taken.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    // The silence outlasts the firewalls' memory.
    {.name = "firewall_port_range", .cases = {"udp", "tcp"}, .script = R"sh(
      source "$here/site.sh"; needs "Open MPI" which mpi_load
      lab 2; firewalls 20000-20099
      SENNIT_PROVIDERS=shm,$1 SENNIT_PORT=20000-20049 logged under_mpirun --mca oob_tcp_dynamic_ipv4_ports 20050-20099 mpi_load late 6
      has 1 ^finished
    )sh"},

    // The range has the five ports for each rank that the documents ask for.
    {.name = "job_stays_within_range",
     .cases = {"run udp", "run tcp", "run direct", "variables udp", "variables tcp", "srun udp"},
     .script = R"sh(
      source "$here/site.sh"
      export SENNIT_PORT=20000-20009 SENNIT_PROVIDERS=shm,$2
      lab 2; firewalls $SENNIT_PORT; count_strays $SENNIT_PORT
      runs_night $1
      is "$(strays)" 0
    )sh"},

    {.name = "recovery_stays_within_range", .cases = {"udp 0", "udp 5", "tcp 0", "tcp 5"}, .script = R"sh(
      source "$here/site.sh"
      export SENNIT_PORT=20000-20009 SENNIT_PROVIDERS=shm,$1
      lab 3; firewalls $SENNIT_PORT; count_strays $SENNIT_PORT
      VICTIMS=$2 logged under_run --restart 1 surviving_rank
      has 6 '^ok . of 6'
      is "$(strays)" 0
    )sh"},

    // Endpoints have even ports, so only further flows get through.
    {.name = "flows_stay_within_range", .script = R"sh(
      source "$here/site.sh"
      export SENNIT_PORT=20000-20099
      lab 2; count_strays $SENNIT_PORT
      switch_drops 'udp sport & 1 == 0 udp dport & 1 == 0'
      runs_night run
      is "$(strays)" 0
    )sh"},

    {.name = "taken_port_says_io_error", .cases = {"20000", "20000-20000"}, .script = R"sh(
      source "$here/site.sh"; needs "Open MPI" which mpi_load
      lab 2
      SENNIT_PORT=$1 logged under_mpirun mpi_load rounds 1
      has + 'in use.*SENNIT_PORT|SENNIT_PORT.*in use'
    )sh"},

    {.name = "lack_of_ports_is_said", .cases = {"run udp", "run tcp", "variables udp", "srun udp"}, .script = R"sh(
      source "$here/site.sh"
      lab 2
      export SENNIT_PROVIDERS=shm,$2 JOIN_SECONDS=2
      SENNIT_PORT=20000 logged under_$1 surviving_rank
      has + ':20000 is in use: choose another SENNIT_PORT'
      SENNIT_PORT=20000-20001 logged under_$1 surviving_rank
      has + 'every port of SENNIT_PORT=20000-20001 is in use .* widen the range'
    )sh"},

    {.name = "other_users_flows_take_root_port", .script = "SENNIT_PORT=20000-20003 ports_of_flows"},

    // A long job keeps the last words of all the short ones.
    {.name = "last_words_use_up_port_range", .cores = 2, .script = R"sh(
      trial() {
        export SENNIT_PORT=$1
        quiet_job 500 -n 2 -- finisher stays >long$2 &
        control await 60 2 joined long$2
        for ((short = 0; short < $2; short++)); do must logged quiet_job 10 -n 16 -- finisher; done
      }
      control trial 0 8
      trial 20000-20099 15
    )sh"},

    // One machine's ranks are killed again and again, each time after the job has recovered.
    {.name = "last_words_of_restarts_use_up_port_range", .cores = sennit::test::kOwnCores, .script = R"sh(
      trial() {
        export NETLAB=lab$2 SENNIT_PORT=$1
        lab 3
        : >"$log"
        machines 3 20001 0 --name words$2 -n 48 --keep-going --restart 100 -- recoverer >>"$log" 2>errors
        for ((round = 0; ; round++)); do
          must await 15 $((epochs + 1)) '^epoch|WRONG'
          has 0 WRONG
          ((round < $2)) || break
          sleep 0.3
          epochs=$(count ^epoch)
          netlab on 1 kill -KILL $(for rank in {16..31}; do pid_of $rank; done)
        done
        netlab down
      }
      epochs=0
      control trial 0 8
      trial 20000-20099 15
    )sh"},

    {.name = "restart_with_taken_port_is_unreachable", .open = "Sends to it fail until `refresh`", .script = R"sh(
      trial() {
        rm -f old-port is-back
        logged quiet_job 60 -n 2 --restart 1 --providers udp -- $python $here/displaced_rank.py "$@"
        control test -e is-back
        has 1 ^received
      }
      control each trial free "taken refresh"
      trial taken
    )sh"},

    {.name = "srun_root_has_one_port", .open = "The job does not start, although its range has room", .script = R"sh(
      source "$here/site.sh"
      lab 2
      export SENNIT_PORT=20000-20099
      under_srun finisher stays >long 2>&1 &
      control await 60 4 joined long
      trial() { logged under_srun env SLURM_JOB_ID=$1 SENNIT_JOB_NAME=job-$1 timeout 20 finisher; has 4 ^joined; }
      control trial 8
      trial 107
    )sh"},
};
