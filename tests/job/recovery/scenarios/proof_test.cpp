// A minority waits until it can tell whether the others went on, and a later launcher on their machine tells it.
#include "scenario/scenario.hpp"

// `start HOST OPTION...` starts one of two machines, and `on_first SIGNAL PROGRAM` signals host 0's processes of that
// name. `lose_first` leaves nothing of the job on host 0 but its disk, and lets no last words get out.
static const std::string kTwoMachines = R"sh(
  control mount -t tmpfs none /var/tmp
  lab 2 clean
  start() { netlab on $1 "$sennit" run --nodes 2 --node-rank $1 --root h0:7000 "${@:2}" >>"$log" 2>&1 & }
  on_first() { netlab on 0 sh -c "kill -$1 \$(pgrep -x $2)"; }
  lose_first() { netlab cut 0; on_first KILL sennit; sleep 1; }
)sh";

static const sennit::test::Scenarios kTable{
    {.name = "minority_without_proof_waits",
     .open = "`recover` neither returns nor fails",
     .script = kTwoMachines + R"sh(
      for host in 0 1; do start $host -n 4 -- saver; done
      second=$!
      control await 20 4 ^saved
      lose_first
      has_ended() { ! kill -0 $second 2>/dev/null; }
      must within 30s has_ended
    )sh"},

    // The first machine is cut off, and its ranks crash. The cut may outlast the two minutes of their restarts' `join`.
    {.name = "proof_ends_with_join_timeout", .cases = {"20", "135"}, .script = kTwoMachines + R"sh(
      for host in 1 0; do start $host -n 4 --restart 1 -- saver; done
      first=$!
      control await 20 4 ^saved
      sleep 1
      netlab cut 0
      on_first KILL saver
      sleep $1
      netlab heal
      if (($1 > 120)); then
        wait $first
        sleep 25
        start 0 -n 4 --restart 1 -- saver
      fi
      await 40 4 ^finished
      has 4 '^finished . with step 1'
    )sh"},

    {.name = "proof_outlives_killed_launcher", .script = kTwoMachines + R"sh(
      for host in 0 1; do start $host -n 4 -- saver; done
      control await 20 4 ^saved
      lose_first
      netlab heal
      sleep 25
      start 0 -n 4 -- saver
      await 40 4 ^finished
      has 4 '^finished . with step 1'
    )sh"},

    // Another program has taken the dead ranks' ports before their machine is started again.
    {.name = "proof_on_disk_needs_no_port", .cases = {"0", "12"}, .script = kTwoMachines + R"sh(
      for host in 0 1; do start $host -n 4 -- saver; done
      control await 20 4 ^saved
      ports=$(netlab on 0 ss -Hulnp | awk '/saver/ { sub(/.*:/, "", $4); print $4 }' | sort -u)
      lose_first
      netlab on 0 "$python" -c 'import socket, sys, time
held = [socket.socket(type=socket.SOCK_DGRAM) for _ in sys.argv[1:]]
for each, port in zip(held, sys.argv[1:]): each.bind(("", int(port)))
print("taken", flush=True)
time.sleep(100)' $ports >>"$log" &
      control await 20 1 ^taken
      netlab heal
      sleep $1
      start 0 -n 4 -- saver
      await 40 4 ^finished
      has 4 '^finished . with step 1'
    )sh"},

    // With `broken`, the flows from the last rank's own ports are broken, while all of its further flows work.
    {.name = "minority_waits_for_ever", .cases = {"whole", "broken"}, .script = kTwoMachines + R"sh(
      for host in 0 1; do start $host -n 3 --keep-going -- shrinker; done
      control await 30 3 joined
      sleep 1
      ports=$(netlab on 1 ss -Huan | awk '{ sub(/.*:/, "", $4); print $4 }' | sort -u | paste -sd,)
      [[ $1 == whole ]] || control netlab on 0 nft "add table ip trial;
        add chain ip trial in { type filter hook input priority 0; }; add rule ip trial in udp sport { $ports } drop"
      lose_first
      netlab heal
      sleep 12
      start 0 -n 3 -- sleep 60
      await 45 1 'went on|recover ended'
      has 1 'went on with 1'
    )sh"},

    // The first machine goes on alone, and is then lost. Whatever becomes of its disk, the second must not go on too.
    {.name = "disk_lets_only_one_side_go_on",
     .cases = {"intact written_off", "empty timed_out", "old timed_out", "read_only timed_out"},
     .script = kTwoMachines + R"sh(
      for host in 0 1; do start $host -n 3 --keep-going -- shrinker; done
      control await 30 3 joined
      control cp -a /var/tmp/sennit-* backup
      [[ $1 != read_only ]] || control netlab on 0 mount --bind -o ro /var/tmp /var/tmp
      netlab cut 0
      control await 30 2 'went on with 2'
      lose_first
      [[ $1 != read_only ]] || control netlab on 0 umount /var/tmp
      [[ $1 == intact || $1 == read_only ]] || rm -r /var/tmp/sennit-*
      [[ $1 != old ]] || cp -a backup /var/tmp/sennit-$EUID
      netlab heal
      start 0 -n 3 -- sleep 100
      await 60 1 'went on with 1|recover ended'
      has 1 "recover ended as $2"
    )sh"},

    // The very file of an old view comes back.
    {.name = "old_record_proves_nothing", .cases = {"linked", "moved"}, .script = kTwoMachines + R"sh(
      for host in 0 1; do start $host -n 3 --keep-going -- shrinker; done
      control await 30 3 joined
      folder=/var/tmp/sennit-$EUID
      if [[ $1 == linked ]]; then control cp -al $folder /var/tmp/old; else control mv $folder /var/tmp/old; fi
      netlab cut 0
      control await 30 2 'went on with 2'
      lose_first
      rm -rf $folder
      control mv /var/tmp/old $folder
      netlab heal
      start 0 -n 3 -- sleep 100
      await 60 1 'went on with 1|recover ended'
      has 1 "recover ended as timed_out"
    )sh"},

    // The file system is rolled back beneath the running system: the very same files have their old names again.
    {.name = "rolled_back_disk_proves_nothing", .script = kTwoMachines + R"sh(
      for host in 0 1; do start $host -n 3 --keep-going -- shrinker; done
      control await 30 3 joined
      sleep 1
      find /var/tmp -type f -printf '%i %p\n' >snapshot
      control is "$(wc -l <snapshot)" 3
      netlab cut 0
      control await 30 2 'went on with 2'
      lose_first
      while read -r inode name; do find /var/tmp -inum $inode ! -path $name -exec mv {} $name ';'; done <snapshot
      netlab heal
      start 0 -n 3 -- sleep 100
      await 60 1 'went on with 1|recover ended'
      has 1 "recover ended as timed_out"
    )sh"},

    {.name = "forked_child_hides_no_record", .script = kTwoMachines + R"sh(
      by_hand() { RANK=$1 WORLD_SIZE=2 MASTER_ADDR=h0 netlab on $1 saver forks >>"$log" 2>&1 & }
      by_hand 0; by_hand 1
      control await 20 2 ^saved
      netlab on 0 sh -c 'kill -KILL $(pgrep --oldest -x saver)'
      by_hand 0
      await 40 2 ^finished
      has 2 '^finished . with step 1'
    )sh"},

    {.name = "finished_job_leaves_no_record", .cases = {"rw", "ro"}, .script = R"sh(
      control mount -t tmpfs -o $1 none /var/tmp
      for host in 0 1; do
        job 60 -n 3 --nodes 2 --node-rank $host --root 127.0.0.1:7000 -- counting_ring calm >>"$log" 2>&1 &
      done
      wait
      job 60 -n 3 --restart 1 -- counting_ring anew >>"$log" 2>&1
      has 2 '^[01] recoveries'
      is "$(find /var/tmp -mindepth 2)" ''
    )sh"},

    // The first of two machines is cut off for so many seconds, and its ranks crash. Its launcher lives, so the job
    // must go on after the cut.
    {.name = "proof_of_exits_expires", .cases = {"40", "65"}, .script = R"sh(
      lab 2
      machines 2 7000 0 -n 4 --restart 1 -- saver >>$log
      control await 20 4 ^saved
      sleep 1
      netlab cut 0
      control kill -KILL $(pgrep -x saver -P $(pgrep -P ${launchers[0]}))
      sleep $1
      netlab heal
      await 40 4 '^(finished|error)'; has 4 ^finished
    )sh"},
};
