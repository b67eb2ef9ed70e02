// Anybody may read and write torch's store. That must not let another user into a job, or a rank into another job.
#include "scenario/scenario.hpp"

namespace sennit::test {

static Scenario overheard(const char* name, const char* version) {
  return {.name = name, .versions = {version}, .script = R"sh(
    . "$here/torch.sh"
    lab 2 clean
    control "$python" "$here/overheard_store.py" B
    "$python" "$here/overheard_store.py" A
  )sh"};
}

static const Scenarios kTable{
    // The ranks meet through a file in a folder like /tmp, with the usual umask.
    {.name = "torch_file_store_leaks_key", .script = R"sh(
      . "$here/torch.sh"
      export HOME=$tmp/home
      unset SENNIT_KEY
      control mkdir -m 700 home
      control open_files shared
      control publish stranger_reads_file.py
      env -i LD_LIBRARY_PATH=$tmp/public "${stranger[@]}" "$python" public/stranger_reads_file.py $tmp/shared/store >"$log" 2>&1 &
      reader=$!
      await 20 1 ready
      umask 022
      timeout 50 "$python" "$here/file_rank.py" 1 $tmp/shared/store >1.out 2>&1 &
      sleep 1  # Rank 0 need not be the first to start.
      timeout 50 "$python" "$here/file_rank.py" 0 $tmp/shared/store >0.out 2>&1
      wait $reader
      status=$?
      control has + joined 0.out
      control has 0 Traceback
      is $status 0
    )sh"},

    // Under `sennit run`, a stranger must not grow an encrypted job's state, or make a call block.
    {.name = "torch_opens_unguarded_store", .script = R"sh(
      . "$here/torch.sh"
      control publish stranger_fills_stores.py
      SENNIT_ENCRYPT=1 ranks 70 2 storeless_rank.py $tmp/go &
      await 30 1 joined
      env -i "${stranger[@]}" timeout 30 "$python" public/stranger_fills_stores.py
      touch go
      wait
      control has + 'rank 0 grew'
      has 1 'rank 0 grew by [0-9]{1,2} MB.*returned'
    )sh"},

    // Rank 1 is slow to start, and another user tries to take its place.
    {.name = "torch_store_gives_key_away", .script = R"sh(
      . "$here/torch.sh"
      export HOME=$tmp/home
      unset SENNIT_KEY
      control make_key_file
      control install -d -o 64001 stranger
      control publish gathering_rank.py
      variables=(MASTER_ADDR=127.0.0.1 MASTER_PORT=29500 WORLD_SIZE=2)
      env -i "${variables[@]}" RANK=1 HOME=$tmp/stranger LD_LIBRARY_PATH=$tmp/public "${stranger[@]}" \
        timeout 40 "$python" public/gathering_rank.py stranger >stranger.out 2>&1 &
      logged env "${variables[@]}" RANK=0 timeout 40 "$python" "$here/gathering_rank.py"
      wait
      has 0 'user 64001'
      control grep -i key stranger.out
    )sh"},

    // The control gives the stranger the job's key, and so shows that its invitation is well formed.
    {.name = "torch_takes_strangers_key", .script = R"sh(
      . "$here/torch.sh"
      export SENNIT_ENCRYPT=1 HOME=$tmp/home MASTER_ADDR=127.0.0.1 MASTER_PORT=29500 WORLD_SIZE=2
      unset SENNIT_KEY
      control make_key_file
      control publish stranger_plays_root.py
      invite() (  # WHAT-IT-OFFERS [VARIABLE...]
        RANK=0 timeout 40 "$python" "$here/configured_rank.py" >0.out 2>&1 &
        : >stranger.out
        env -i SENNIT_ENCRYPT=1 LD_LIBRARY_PATH=$tmp/public "${@:2}" "${stranger[@]}" \
          timeout 40 "$python" public/stranger_plays_root.py $1 >stranger.out 2>&1 &
        trap 'kill $(jobs -p) 2>/dev/null; wait' EXIT
        await 30 1 ready stranger.out
        RANK=1 logged timeout 40 "$python" "$here/configured_rank.py"
      )
      invite nonce SENNIT_KEY="$(<"$HOME/.sennit/key")"
      control has + 'user 64001'
      for offer in key nonce; do
        invite $offer
        has 0 'user 64001'
        control has + ready stranger.out
        control has + SENNIT_KEY
      done
    )sh"},

    // In this and the following, two jobs of one user are starting, and a stranger can reach the stores of both.
    {.name = "torch_rank_led_to_other_job", .script = R"sh(
      . "$here/torch.sh"
      lab 2 clean
      control open_files open a b
      each stays_out "tcp://10.201.0.1:29500 tcp://10.201.0."{1:29501,2:29500} "file://$tmp/open/a file://$tmp/open/b"
    )sh"},

    // The stores look alike: they are of an unknown kind, or at one path in different file systems.
    {.name = "torch_unnamed_stores_mix", .script = R"sh(
      . "$here/torch.sh"
      lab 2 clean
      stays_out {wrapped-,}tcp://10.201.0.{1,2}:29500 || exit
      control each open_files "A store" "B store" seen
      named_rank() {
        on $1 unshare --mount sh -c 'mount --bind "$tmp/$1" "$tmp/seen" && exec "$python" "$0" "$@"' "$here/named_rank.py" "${@:2}"
      }
      stays_out file://$tmp/{seen,seen,A,B}/store
    )sh"},

    {.name = "torch_wrapped_file_stores_mix", .script = R"sh(
      . "$here/torch.sh"
      lab 2 clean
      control open_files open a b
      stays_out {wrapped-,}file://$tmp/open/{a,b}
    )sh"},

    // The stranger has taken the port of job A's store, and forwards it to job B's.
    {.name = "torch_stranger_serves_store", .versions = {kDebian, kLatestTorch}, .script = R"sh(
      . "$here/torch.sh"
      lab 2 clean
      control publish forward.py
      on 0 env -i "${stranger[@]}" /usr/bin/python3 public/forward.py 29500 10.201.0.2 29500 &
      named_rank 1 B tcp://10.201.0.2:29500 0 >b.out 2>&1 &
      (logged named_rank 1 A tcp://10.201.0.1:29500 1)
      has 0 'is in job' "$log" b.out
      has + 'another store.*SENNIT_JOB_NAME'
    )sh"},

    // The jobs share a store under different prefixes, or keep their stores in folders that the stranger controls.
    {.name = "torch_shared_stores_mix", .script = R"sh(
      . "$here/torch.sh"
      lab 2 clean
      "$python" "$here/shared_stores.py"
    )sh"},

    // The stranger swaps a rank's prefix although a rank vouches for the server.
    {.name = "torch_prefix_check_bypassed", .versions = {kDebian, kLatestTorch}, .script = R"sh(
      . "$here/torch.sh"
      lab 2 clean
      control netlab on 0 sysctl -qw net.ipv6.conf.all.disable_ipv6=0
      "$python" "$here/swapped_prefixes.py"
    )sh"},

    overheard("torch_overheard_stores_mix", kLatestTorch),
    overheard("torch_1_overheard_stores_mix", kDebian),

    // Honest ranks know their store by different names. Only behind a forwarded port do they need a name for the job.
    {.name = "torch_refuses_own_store", .versions = {kDebian, kLatestTorch}, .script = R"sh(
      . "$here/torch.sh"
      RAILS=2 lab 2 clean
      rank() { netlab on $1 unshare --mount sh -c "$3"' && exec timeout 100 "$python" "$@"' - "$here/named_rank.py" A "$2" $1; }
      joins() {  # NAME-FOR-RANK-0 NAME-FOR-RANK-1 [WHAT-RANK-1-DOES-FIRST]
        rank 0 "$1" true >0.out 2>&1 &
        logged rank 1 "$2" "${3:-true}"
        has + 'is in job A'
        wait $!
      }
      netlab on 1 "$python" "$here/forward.py" 1234 h0 29501 &
      mkdir here there && touch {here,there}/alone && ln -s here/linked link || exit 2
      joins tcp://localhost:29500 "tcp://$(netlab addr 0 1):29500"
      SENNIT_JOB_NAME=forwarded joins tcp://h0:29501 tcp://h1:1234
      joins file://$tmp/{here,there}/store 'mount --bind $tmp/here $tmp/there'
      joins file://$tmp/{here,there}/alone 'mount --bind $tmp/here/alone $tmp/there/alone'
      joins file://$tmp/{here/linked,link}
      is "$(ls here | grep sennit)" ''

      control netlab on 0 ip address add 10.201.0.77/24 dev eth0
      for host in 0 1; do
        control netlab on $host sysctl -qw net.ipv6.conf.all.disable_ipv6=0
        control netlab on $host ip address add fd00::$((host + 1))/64 dev eth0 nodad
        control netlab on $host nft 'table ip service {
          chain out { type nat hook output priority 0; ip daddr 10.201.0.99 meta l4proto tcp dnat to 10.201.0.1; }; }'
      done
      second_adapter=$(netlab addr 0 1) "$python" "$here/honest_launches.py"
    )sh"},
};

}  // namespace sennit::test
