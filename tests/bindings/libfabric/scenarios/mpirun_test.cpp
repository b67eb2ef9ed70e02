// The choices of `sennit mpirun`.
#include "scenario/scenario.hpp"

namespace sennit::test {

static const Scenarios kTable{
    {.name = "mpirun_confirms_unreceived_sends", .cores = 2, .script = R"sh(
      . "$here/mpi.sh"
      compile early_completion
      says ^confirmed mpi 60 2 $program
      has 0 ^EARLY
    )sh"},
    {.name = "mpirun_puts_reach_wrong_rank", .cores = 4, .script = R"sh(
      . "$here/mpi.sh"
      compile puts
      lab 3 clean
      trial() {
        passes '^0 wrong$' across 25 h0:3,h1:3,h2:3 --mca mpi_yield_when_idle 1 -np $1 $program $2
        has 1 ' wrong$'
      }
      control trial 6 allocate
      each trial "7 allocate" "7 create" "6 dynamic"
    )sh"},
    {.name = "open_mpi_4_osc_rdma_puts_reach_wrong_rank", .cores = 4, .script = R"sh(
      . "$here/mpi.sh"
      compile puts
      lab 3 clean
      control passes '^0 wrong$' across 25 h0:3,h1:3,h2:3 --mca mpi_yield_when_idle 1 --mca osc rdma -np 6 $program allocate
      logged across 25 h0:3,h1:3,h2:3 --mca mpi_yield_when_idle 1 --mca osc rdma -np 7 $program allocate && fail "it ran"
      has + "Use --mca osc pt2pt"
      has 0 ' wrong$'
    )sh"},
    // Somebody records the link of an encrypted job. The user's key must not be in the recording, and all that is
    // there, mpirun's own key included, must not be enough to join a job of plain mpirun.
    {.name = "mpirun_sends_encryption_key", .cores = 2, .script = R"sh(
      . "$here/mpi.sh"
      compile secret
      lab 2 clean
      export HOME=$tmp/home
      unset SENNIT_KEY
      make_home() { mkdir -m 700 $1 $1/.sennit && umask 077 && openssl rand -hex 32 >$1/.sennit/key; }
      control each make_home $HOME $tmp/stranger
      own_key=$(openssl rand -hex 32)
      trial() {
        ip netns exec $NETLAB-switch $python "$here/programs/listener.py" p1 $tmp $own_key "$(<$HOME/.sennit/key)" &
        control within 60 test -e listening
        logged across 30 h0,h1 -np 2 $program
        rm listening
        wait $! || fail "a key is in the recording, or nothing was recorded"
        has + "the job ran"
      }
      SENNIT_KEY=$own_key trial
      trial
      export OMPI_MCA_pml=cm OMPI_MCA_mtl=ofi OMPI_MCA_btl=self OMPI_MCA_opal_common_ofi_provider_include=sennit
      mpirun=mpirun trial
      mpirun=mpirun says 'peer_refused.*\.sennit/key' across 30 h0,h1 -np 1 $program : -np 1 env HOME=$tmp/stranger $program
      has 0 "the job ran"
    )sh"},
    // Neither a key nor a home is shared, and MPICH would choose UCX.
    {.name = "mpirun_needs_no_settings", .versions = {kOpenMpi5, kMpich}, .cores = 2, .script = R"sh(
      . "$here/mpi.sh"
      compile one_put
      lab 2 lossy
      unset SENNIT_KEY FI_PROVIDER_PATH
      as_by_ssh=1
      FI_SENNIT_REPORT=1 passes ': right' across 30 h0,h1 -np 2 sh -c 'HOME=$(mktemp -d) exec "$0" single' $program
      has 2 ': right'
      for host in 0 1; do has + "endpoint $(netlab addr $host):.* messages_sent=.* bytes_sent="; done
    )sh"},
    {.name = "spawned_ranks_need_no_settings", .versions = {kDebian, kOpenMpi5, kMpich}, .cores = 2, .script = R"sh(
      . "$here/mpi.sh"
      compile spawn
      lab 2
      unset SENNIT_KEY FI_PROVIDER_PATH
      as_by_ssh=1 passes '^the sum is 3$' across 30 h0:2,h1:2 -np 1 $program
    )sh"},
    {.name = "mpirun_overrules_sites_provider", .versions = {kDebian, kOpenMpi5, kMpich}, .script = R"sh(
      . "$here/mpi.sh"
      compile one_put
      lab 2
      FI_PROVIDER=tcp passes ': right' across 30 h0,h1 -np 2 $program single
    )sh"},
    {.name = "mpich_rewrites_programs_arguments", .versions = {kMpich}, .script = R"sh(
      trial() { logged timeout 30 "$@" -np 1 /bin/echo own -envlist a.txt -envnone; has 1 '^own -envlist a.txt -envnone$'; }
      control trial mpirun
      trial "$sennit" mpirun
    )sh"},
    {.name = "mpich_on_another_transport_fails", .versions = {kMpich}, .script = R"sh(
      . "$here/mpi.sh"
      compile nothing
      logged timeout 30 "$sennit" mpirun -n 2 env FI_PROVIDER=tcp $program
      is $? 1
      has 1 "DID NOT RUN ON SENNIT"
    )sh"},
    // The job's machines share a home. A process outside the job lacks that, and has the key that mpirun has sent.
    {.name = "mpirun_sends_default_key", .script = R"sh(
      . "$here/mpi.sh"
      needs "the plug-in" test -e "$build/lib/libsennit-fi.so"
      lab 2 clean
      unset SENNIT_KEY
      mkdir -m 700 home stranger
      export HOME=$tmp/home
      pingpong="fi_pingpong -p sennit -e rdm -S 65536 -I 1"
      listens() { [[ $(netlab on 1 ss -Hltn "sport = $1") ]]; }
      call_from() {
        TMPDIR=$(mktemp -d) across 60 h1 -np 1 sh -c "printenv SENNIT_MPIRUN_KEY >$tmp/sent; exec $pingpong -B $2" &
        control within 30 listens $2
        HOME=$tmp/$1 SENNIT_MPIRUN_KEY=$(<sent) logged netlab on 0 timeout 30 $pingpong -P $2 "$(netlab addr 1)"
      }
      is_refused() { ! call_from stranger $1 && has + refused; }
      control call_from home 7001
      is_refused 7003 || fail "the stranger's messages were taken"
    )sh"},
    // No rank has the command's key file.
    {.name = "mpirun_hands_key_out",
     .cases = {"spawn", "script", "firewall", "tcp"},
     .versions = {kDebian, kOpenMpi5, kMpich},
     .cores = 2,
     .script = R"sh(
      . "$here/own_homes.sh"
      compile $([[ $1 == spawn ]] && echo spawn || echo secret) own_home.c
      case $1 in
        spawn) passes '^the sum is 3$' across 90 h0:2,h1:2 -np 1 $program ;;
        script) passes "the job ran" across 90 h0,h1 -np 2 bash -c "$program 2>/dev/null; exit" ;;
        firewall)
          drop_udp "!= 20000-20019"
          SENNIT_PORT=20000-20019 passes "the job ran" across 90 h0,h1 -np 2 $program ;;
        tcp)
          control netlab block-udp
          SENNIT_PROVIDERS=shm,tcp passes "the job ran" across 90 h0,h1 -np 2 $program ;;
      esac
      has 0 "go through the plug-in"
    )sh"},
    // The ranks share no key file, and the launcher is told to pass none of its variables on, or only one.
    {.name = "mpich_envnone_drops_key",
     .versions = {kMpich},
     .cores = 2,
     .open = "The ranks refuse each other",
     .script = R"sh(
      . "$here/own_homes.sh"
      compile secret
      export LISTED=1 UNLISTED=1
      also_dropped="LISTED UNLISTED"
      script='export HOME=$(mktemp -d); echo "listed $LISTED, unlisted $UNLISTED."; exec "$0"'
      trial() { passes "the job ran" across 90 h0,h1 "${@:2}" -np 2 /bin/sh -c "$script" $program; has 2 "$1"; }
      control trial "listed 1, unlisted 1\."
      for flag in -genv -env; do
        trial "listed , unlisted \." ${flag}none
        trial "listed 1, unlisted \." ${flag}list LISTED
      done
      SENNIT_KEY=chosen-for-this-job trial "listed , unlisted \." -genvnone
    )sh"},
    {.name = "mpirun_needs_ranks_errors", .open = "With --xml no rank is heard", .script = R"sh(
      . "$here/own_homes.sh"
      compile secret own_home.c
      control passes "the job ran" across 90 h0,h1 -np 2 $program
      logged across 90 h0,h1 --xml -np 2 $program &
      control await 60 1 "the job ran|the job's key has not come"
      has + "the job ran"
      must wait $!
    )sh"},
    // The key that is handed out is the one that a rank works out from the command's file.
    {.name = "mpirun_hands_key_out_unread", .cores = 2, .script = R"sh(
      . "$here/own_homes.sh"
      compile secret
      ip netns exec $NETLAB-switch $python "$here/programs/listener.py" p1 $tmp &
      control within 60 test -e listening
      passes "the job ran" across 90 h0,h1 -np 1 $here/programs/tell_key $program : -np 1 env HOME=$tmp $program
      control test -s key
      rm listening
      wait $! || fail "the key is in the recording, or nothing was recorded"
    )sh"},
    {.name = "mpirun_says_that_key_is_blocked", .script = R"sh(
      . "$here/own_homes.sh"
      compile secret own_home.c
      drop_udp 0-65535
      logged across 90 h0,h1 -np 2 $program &
      must await 60 1 "the job's key has not come"
      control netlab on 1 nft delete table inet wall
      must wait $!
      has 1 "the job ran"
    )sh"},
    // The launcher's daemons get their variables from the launch alone, as by ssh, and no rank has a key file.
    {.name = "mpirun_sends_chosen_key", .versions = {kDebian, kOpenMpi5, kMpich}, .cores = 2, .script = R"sh(
      . "$here/own_homes.sh"
      compile secret own_home.c
      export SENNIT_KEY=$(openssl rand -hex 32)
      trial() {
        ip netns exec $NETLAB-switch $python "$here/programs/listener.py" p1 $tmp $SENNIT_KEY &
        control within 60 test -e listening
        passes "the job ran" across 90 h0,h1 "$@" -np 2 $program
        rm listening
        wait $! || fail "the key is in the recording, or nothing was recorded"
      }
      trial
      [[ $version == MPICH ]] || trial -x SENNIT_KEY
    )sh"},
    // A process outside the job has the same SENNIT_KEY. The rank may turn encryption off by itself.
    {.name = "mpirun_hands_chosen_key_out", .cases = {"1", "0"}, .script = R"sh(
      . "$here/own_homes.sh"
      needs "the plug-in" test -e "$build/lib/libsennit-fi.so"
      export SENNIT_KEY=chosen-for-two-jobs
      pingpong="env SENNIT_ENCRYPT=$1 fi_pingpong -p sennit -e rdm -S 65536 -I 1"
      listens() { [[ $(netlab on 1 ss -Hltn "sport = 7001") ]]; }
      across 60 h1 -np 1 $pingpong -B 7001 &
      must within 30 listens
      must netlab on 0 timeout 30 $pingpong -P 7001 "$(netlab addr 1)"
    )sh"},
};

}  // namespace sennit::test
