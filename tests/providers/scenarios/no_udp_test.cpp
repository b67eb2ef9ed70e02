// Networks that drop all UDP.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    {.name = "night_runs_over_tcp", .cases = {"run", "variables", "srun"}, .script = R"sh(
      source "$here/site.sh"
      lab 2; for host in 0 1; do filter $host input 'meta l4proto udp drop'; done
      SENNIT_PROVIDERS=shm,tcp runs_night $1
    )sh"},

    {.name = "more_peers_than_connections", .cores = sennit::test::kOwnCores, .script = R"sh(
      source "$here/site.sh"
      lab 4; switch_drops 'meta l4proto udp'
      SENNIT_PROVIDERS=tcp SENNIT_TCP_CONNECTIONS=4 runs_night run
    )sh"},

    {.name = "mpi_runs_over_tcp", .script = R"sh(
      source "$here/site.sh"; needs "Open MPI" which mpi_load
      lab 2; switch_drops 'meta l4proto udp'
      SENNIT_PROVIDERS=shm,tcp logged under_mpirun mpi_load stream 10
      has 1 ^finished
    )sh"},

    {.name = "recovery_works_over_tcp", .cases = {"0", "4 5"}, .script = R"sh(
      source "$here/site.sh"
      lab 3; switch_drops 'meta l4proto udp'
      SENNIT_PROVIDERS=shm,tcp VICTIMS=$* logged under_run --restart 1 surviving_rank
      has 6 '^ok . of 6'
    )sh"},

    // TCP's own backoff would stay silent until after the deadline.
    {.name = "short_outage_fails_nothing", .script = R"sh(
      source "$here/site.sh"; needs "Open MPI" which mpi_load
      lab 2; SLOTS=1
      SENNIT_PROVIDERS=shm,tcp logged under_mpirun mpi_load stream 300 &
      control within 30 has_carried 5000000
      netlab cut 1; control has 0 ^finished; sleep 4.5; netlab heal
      wait
      has 1 ^finished
    )sh"},

    {.name = "error_names_tcp", .script = R"sh(
      source "$here/site.sh"; needs "Open MPI" which mpi_load
      lab 2; SLOTS=1; switch_drops 'meta l4proto udp'
      trial() { JOIN_SECONDS=10 logged "$@"; has + 'SENNIT_PROVIDERS=shm,tcp'; }
      # With one key file the command sends nothing, and the ranks miss each other's packets instead of the key.
      with_key_file() { SENNIT_KEY= HOME=$tmp OMPI_MCA_orte_tmpdir_base=$(mktemp -d) "$@"; }
      together trial {,'with_key_file '}"under_mpirun mpi_load rounds 1" "under_variables surviving_rank"
    )sh"},

    {.name = "launcher_and_rank_disagree", .cases = {"udp tcp", "tcp udp"}, .script = R"sh(
      logged job 10 -n 2 --providers shm,$1 -- env SENNIT_PROVIDERS=shm,$2 surviving_rank
      has + "give that .--providers shm,$2"
    )sh"},

    {.name = "doctor_names_tcp", .script = R"sh(
      source "$here/site.sh"
      lab 2; switch_drops 'meta l4proto udp'
      examine() { logged netlab on $1 sennit doctor $2; has 1 'TCP passes .* but UDP does not'; has + 'SENNIT_PROVIDERS=shm,tcp'; }
      together examine "0 h1" "1 h0"
    )sh"},
};
