// What becomes of the files on the disk of a machine that leaves on notice.
#include "own_disks.hpp"
#include "scenario/scenario.hpp"

/// `begin ORDER OPTIONS ARGUMENT...` starts until_notice.py on those hosts. `notify SLOT...` gives these processes
/// notice, and waits for their success. `suspend` does so for the last members, whose job is then unfinished.
/// `take_away SLOT...` also empties their disks. `is_joining SLOT` is whether that process can take notice.
static const std::string kNotice = kOwnDisks + R"sh(
  begin() {
    local node; order=$1; : >$log
    for ((node = 0; node < ${#order}; node++)); do
      TOGETHER=${#order} netlab on ${order:node:1} timeout 150 $sennit run --name job-$((jobs)) -n ${#order} --nodes ${#order} --node-rank $node \
        --begin --notice USR1 --root h${order:0:1}:7000 $2 -- $python $here/until_notice.py "${folder-$tmp/own/a}" "${@:3}" &
      launchers[node]=$!
    done >>$log 2>&1
    ((++jobs))
  }
  notify() {
    local slot; rm -f started.*
    for slot; do netlab on ${order:slot:1} kill -USR1 $(pid_of $slot); done
    for slot; do wait ${launchers[slot]}; is $? "${status:-0}"; done
  }
  suspend() { status=75 notify "$@"; }
  is_joining() { netlab on ${order:$1:1} ps -L -o comm= -p $(pid_of $1) | grep -q sennit-monitor; }
  take_away() { local slot; notify "$@"; for slot; do rm -rf disk${order:slot:1}/a; done; }
)sh";

/// `limit MEGABYTES...` gives the first hosts empty disks of those sizes. A part has 2.5 MB. `has_parts HOST COUNT` is
/// whether so many are committed there. `leave SLOT` gives notice and returns the status, and `end` kills the others.
static const std::string kHeirs = kNotice + R"sh(
  limit() { local host=0 size; for size; do control netlab on $((host++)) mount -t tmpfs -o size=${size}m none $tmp/own; done; }
  has_parts() { (($(netlab on $1 find $tmp/own -path '*.format-1/part-?' | wc -l) == $2)); }
  await_parts() { local host=0 count; for count; do control within 60 has_parts $((host++)) $count; done; }
  leave() { rm -f started.*; netlab on ${order:$1:1} kill -USR1 $(pid_of $1); wait ${launchers[$1]}; }
  end() { local slot; for ((slot = 0; slot < ${#order}; slot++)); do netlab on ${order:slot:1} kill -KILL $(pid_of $slot); done 2>/dev/null; wait; }
)sh";

/// `spares_leave ORDER` runs a job on the first of three hosts. Its two spares leave with their disks, and it is
/// killed.
static const std::string kSpoilt = kHeirs + R"sh(
  spares_leave() {
    SENNIT_PEER_TIMEOUT=30s begin $1 '--start-with 1' 0; control await 60 1 '^ready with [89]'
    take_away 1; take_away 2; end
  }
)sh";

/// Hosts 0 and 1 have written step 8. A process with `held.so` stops once it has removed a token, until `resume`
/// exists.
static const std::string kTokens = kNotice + R"sh(
  control cc -shared -fPIC -D_GNU_SOURCE -include unistd.h -include string.h -include sys/stat.h -include sys/syscall.h -o held.so -x c - <<<'
    int unlinkat(int folder, const char* name, int flags) {
      const int result = syscall(SYS_unlinkat, folder, name, flags);
      if (strncmp(name, "token-", 6) == 0) for (mkdir(HERE "/token-is-out", 0700); access(HERE "/resume", F_OK);) usleep(20000);
      return result;
    }' -DHERE="\"$tmp\""
  export SENNIT_MAY_SHRINK=1 SENNIT_MAY_GROW=1 SENNIT_PEER_TIMEOUT=60s
  on_machines 01 '' 8 flush; export SENNIT_MAY_START_FRESH=0
)sh";

static const sennit::test::Scenarios kTable{
    // The ranks have one path each. The checkpoint "mesh" is in no rank's memory when two of them leave.
    {.name = "leavers_take_closed_checkpoint", .cases = {"closed", "unread"}, .script = R"sh(
      lab 3
      on_hosts() {
        local node launchers=()
        for ((node = 0; node < ${#1}; node++)); do
          netlab on ${1:node:1} timeout 60 $sennit run --name job-$1-$2 -n ${#1} --nodes ${#1} --node-rank $node --root h${1:0:1}:7000 \
            -- $python $here/two_checkpoints.py m${1:node:1} "${@:2}" &
          launchers+=($!)
        done >$log 2>&1
        for node in ${launchers[@]}; do must wait $node; done
      }
      trial() {
        rm -rf m?
        if [[ $1 == unread ]]; then on_hosts 12 write_mesh; on_hosts 012 leave; else on_hosts 012 write_mesh $1 leave; fi
        rm -r m[12]
        on_hosts 0 report; has 2 '^(mesh|steps) is whole'
      }
      control trial open
      trial $1
    )sh"},
    // The power has failed when only host 0 had committed version 2. In the second case, that host misses the next job.
    {.name = "leavers_take_half_committed_parts", .cases = {"0", "3"}, .script = kSpoilt + R"sh(
      interrupt() {
        for host in 1 2; do id=$(echo disk$host/a/*/version-2.*-1); mv $id $id.written; rm $id.durable; cp -r old$host/* disk$host/a/checkpoint; done
      }
      trial() {
        rm -rf disk?/a old?
        on_machines 012 '' 8 flush; for host in 1 2; do mkdir old$host; cp -r disk$host/a/checkpoint/{version,roll,token}* old$host; done
        on_machines 012 '' 9 flush; $1
        spares_leave ${2}12
        on_machines 03 ''; has + '^restored 9'
      }
      control trial true 0
      trial interrupt $1
    )sh"},
    {.name = "heirs_damaged_file_turns_good_copy_away", .script = kSpoilt + R"sh(
      trial() {
        rm -rf disk?/a; on_machines 012 '' 9 flush
        control "$@" disk0/a/*/version-*-1/part-0
        spares_leave 012
        on_machines 0 ''; has 1 '^restored 9'
      }
      control trial rm
      trial truncate -s -8
    )sh"},
    // Both copies of one part are gone, so the disks that stay cannot have the version whole, whatever they are given.
    {.name = "leaver_succeeds_beside_lost_part", .script = kHeirs + R"sh(
      trial() {
        rm -rf disk?/a; on_machines 012 '' 9 flush
        SENNIT_PEER_TIMEOUT=100s begin 012 '--start-with 2' 0; control await 60 2 '^ready with 9'
        $1 disk?/a/*/version-*-1/part-1
        leave 2; is $? $2; has $2 'errors.Error.*a restore would fail.*keep this machine.s disk'; end
      }
      control trial true 0
      trial rm 1
    )sh"},
    // The spare's disk has the only files. The process that has lent them to the job crashes, and is restarted.
    {.name = "restarted_spare_takes_only_files", .script = kHeirs + R"sh(
      on_machines 2 '' 9 flush
      trial() {
        SENNIT_PEER_TIMEOUT=40s begin 02 '--start-with 1 --restart 1' 0; control await 60 1 '^ready with 9'
        if [[ $1 == crash ]]; then
          netlab on 2 kill -KILL $(pid_of 1); control await 60 2 '^pid 1'
          control within 60 is_joining 1
        fi
        notify 1
        must test -s disk0/a/checkpoint/version-1.*/part-0
        netlab on 0 kill -KILL $(pid_of 0); control await 60 2 '^pid 0'; end
        on_machines 0 ''; has 1 '^restored 9'
      }
      cp -r disk2/a kept; control trial live; ((jobs += 2))
      rm -r disk[02]/a; cp -r kept disk2/a
      trial crash
    )sh"},
    {.name = "leaver_keeps_older_marks", .script = kSpoilt + R"sh(
      on_machines 2 '' 8 flush; mark=$(cd disk2; echo a/*/*.durable)
      on_machines 2 '' 9 flush; touch disk2/$mark
      spares_leave 012
      must test -e disk0/$mark
    )sh"},
    // Three of four machines leave at once, and keep their disks. No later job has the word on missing disks.
    {.name = "heir_counts_in_place_of_leavers", .script = kNotice + R"sh(
      export SENNIT_MAY_SHRINK=1 SENNIT_MAY_GROW=1
      on_machines 0123 '' 8 flush; export SENNIT_MAY_START_FRESH=0
      SHRINK=1 begin 0123 '' 0; control await 60 4 '^ready with 8'
      notify 1 2 3; netlab on 0 kill -KILL $(pid_of 0); wait
      on_machines 0 '' 9 flush; has 1 '^restored 8'
      on_machines 123 --keep-going; has 0 ^restored; has + SENNIT_MAY_LACK_DISKS
      on_machines 3210 ''; has + '^restored 9'; has 0 '^restored 8'
    )sh"},
    {.name = "heirs_notice_loses_leavers_token", .script = kTokens + R"sh(
      LD_PRELOAD=$tmp/held.so SHRINK=1 begin 01 '' 0; control await 60 2 '^ready with 8'; rm started.*
      netlab on 1 kill -USR1 $(pid_of 1); control within 60 test -e token-is-out
      netlab on 0 kill -USR1 $(pid_of 0); touch resume; wait
      on_machines 01 --keep-going; has 2 '^restored 8'
    )sh"},
    // The spare leaves with one of two tokens. The member restores while that is on neither disk.
    {.name = "restore_misses_moving_token", .script = kTokens + R"sh(
      ln -s own/a night
      for host in 0 1; do
        LD_PRELOAD=$tmp/held.so netlab on $host timeout 150 $sennit run --name late -n 2 --start-with 1 --nodes 2 --node-rank $host --begin \
          --notice USR1 --root h0:7000 -- sh -c "echo pid $host \$\$; exec $python $here/restores_when_told.py" &
      done >$log 2>&1
      order=01; control within 60 test -e joined; control within 60 is_joining 1
      netlab on 1 kill -USR1 $(pid_of 1); control within 60 test -e token-is-out
      touch go; sleep 3; has 0 'missing disk'
      touch resume; wait; has 1 ^restored
    )sh"},
    // Rank 1 has replaced another and has not restored, and nobody replaces rank 2. In turn, it inherits copies.
    {.name = "empty_replacement_outstays_notice", .cases = {"together", "in_turn"}, .script = R"sh(
      SENNIT_INTERFACE=lo $sennit run -n 3 --restart 1 --notice USR1 -- $python $here/empty_replacement.py >$log 2>&1 &
      control await 60 2 ^recovers
      [[ $1 == together ]] || { kill -USR1 $(pid_of 0); control await 60 1 ^left; }
      kill -USR1 $!; must await 60 2 ^left
      wait $!; is $? 75
    )sh"},
    // Some of four machines write a version. In the next job any are spares, and any leave at once with their disks.
    {.name = "chained_leavers", .cases = {"1", "2"}, .script = kHeirs + R"sh(
      RANDOM=$1; export SENNIT_MAY_SHRINK=1 SENNIT_MAY_GROW=1 SHRINK=1
      shuffle() { local left=(0 1 2 3) at; drawn=; for at in 4 3 2 1; do at=$((RANDOM % at)); drawn+=${left[at]}; left=(${left[@]:0:at} ${left[@]:at+1}); done; }
      for step in 1 2 3 4; do
        shuffle; on_machines $drawn "--start-with $((1 + RANDOM % 4))" $step flush
        ((step == 1)) || has + "^restored $((step - 1))"; has 0 'errors\.'; export SENNIT_MAY_START_FRESH=0
        shuffle; first=$((1 + RANDOM % 4)); begin $drawn "--start-with $first" 0
        must await 60 $first ^ready; has + "^ready with $step"
        for slot in 0 1 2 3; do control within 60 is_joining $slot; done
        shuffle; going=$(fold -w 1 <<<${drawn:RANDOM % 3 + 1}); echo "step $step: hosts $order, $first members, notice for" $going
        rm -f spare-leaves; for slot in $going; do ((slot < first)) || touch spare-leaves; done
        status='@(0|75)' notify $going
        # If all members leave, the job may end before a spare has handed its files on.
        if (($(count 'keep this machine'))); then
          is $(grep -c "[0-$((first - 1))]" <<<$going) $first
        else
          for slot in $going; do rm -rf disk${order:slot:1}/a; done
        fi
        end
      done
      on_machines 0123 ''; has + '^restored 4'
    )sh"},
    // Only hosts 0 and 2 have the latest version. They get notice just after the job has found that host 1 has.
    {.name = "leaver_awaits_files_of_later_leaver", .script = kHeirs + R"sh(
      export SENNIT_MAY_SHRINK=1 SENNIT_MAY_GROW=1 SHRINK=1
      on_machines 01 '' 8 flush; export SENNIT_MAY_START_FRESH=0
      on_machines 01 '--start-with 1' 9 flush; control has 1 '^restored 8'
      LATE_NOTICE='0 1' begin 0213 '' 0; control await 60 4 ^ready
      take_away 2; must wait ${launchers[0]}; must wait ${launchers[1]}; rm -rf disk[02]/a; end
      on_machines 3 ''; has 1 '^restored 9'
    )sh"},
    // Nothing tells it which folders the job has, so it cannot show that its disk is not needed.
    {.name = "spare_leaves_before_it_finds_job", .script = R"sh(
      SENNIT_INTERFACE=lo $sennit run --name late -n 2 --start-with 1 --nodes 2 --node-rank 1 --root 127.0.0.1:7000 --notice USR1 \
        -- $python $here/until_notice.py a 0 >$log 2>&1 &
      control within 60 eval 'grep -qs sennit-monitor /proc/$(pid_of 1)/task/*/comm'
      kill -USR1 $(pid_of 1); wait $!; is $? 75; has 1 'keep this machine.s disk'
    )sh"},
    // The spare's disk has the only files, and it gets notice while the member is still loading its data.
    {.name = "spare_leaves_before_folder_is_named", .script = kHeirs + R"sh(
      on_machines 2 '' 9 flush; export SENNIT_MAY_START_FRESH=0
      touch loading; begin 02 '--start-with 1' 0; control await 60 2 ^pid; control within 60 is_joining 1
      (await 30 1 'its disk may be needed'; rm loading) &
      take_away 1; has 1 'its disk may be needed'; end
      on_machines 0 ''; has 1 '^restored 9'
      folder= begin 02 '--start-with 1' 0; control await 60 1 ^ready; control within 60 is_joining 1
      notify 1; end
    )sh"},
    // Each rank has a path of its own, and the spare's program has not come to name that.
    {.name = "spare_leaves_with_files_under_own_path", .script = kHeirs + R"sh(
      folder=$tmp/own/m@
      begin 012 '' 0 9; control await 60 3 ^ready; await_parts 2 2 2; end; rm started.*
      SENNIT_PEER_TIMEOUT=30s begin 012 '--start-with 2' 0; control await 60 2 '^ready with 9'
      control within 60 is_joining 2
      leave 2; is $? 75; has 1 'different paths.*keep this machine.s disk'; end
    )sh"},
    // The second rank gets notice in the job's last step.
    {.name = "job_finishes_before_leaver", .script = kOwnDisks + R"sh(
      trial() {
        local node launchers=()
        for node in 0 1; do
          netlab on $node timeout 60 $sennit run --name job-$2-${#1} -n 2 --nodes 2 --node-rank $node --root h0:7000 -- $python -c "if True:
            import sennit
            with sennit.join(survive=True) as job:
                checkpoint = sennit.Checkpoint(job, folder='$1')
                checkpoint.save(step=1)
                if '$1': checkpoint.flush()
                if job.rank == 1: job.give_notice()" &
          launchers+=($!)
        done >$log 2>&1
        must wait ${launchers[0]}; wait ${launchers[1]}; is $? $2
      }
      trial '' 0; trial shared 0
      trial own/a 75; has 1 'keep this machine.s disk'; has 0 unfinished
    )sh"},
    // Host 0 ends up with the work of all teams, of which some has passed through another heir.
    {.name = "team_on_notice_takes_its_disk", .script = kNotice + R"sh(
      SHRINK=1 begin 0123 '' 2 7; control await 60 4 ^ready
      take_away 3; notify 1; notify 2; suspend 0
      control $sennit checkpoint verify disk[012]/a
      rm -r disk?/a
      for step in 8 9; do
        begin 0123 '' 1 $step; control await 60 4 ^ready
        for slot in 3 1 2; do take_away $slot; done
        suspend 0
        must $sennit checkpoint verify disk0/a
      done
      is $(ls -d disk0/a/team-?/checkpoint/version-*-1 | wc -l) 3
      on_machines 3210 '' teams; has 4 'restored 9'
    )sh"},
    // As it was found: each machine has two ranks, and the last save is not yet on disk. Teams of 3 are the control.
    {.name = "machine_on_notice_takes_its_teams_disk", .script = kNotice + R"sh(
      trial() {
        rm -rf disk?/a
        DISK_EVERY=1000 SHRINK=1 begin 001122 '' $1 9; control await 60 6 ^ready
        take_away 4 5; status='@(0|75)' notify 0 1 2 3; has + 'saved but unfinished'
        begin 001122 '' $1; await 60 6 '^ready|errors\.'; $2 has 6 '^ready with 9'
        for slot in {0..5}; do netlab on ${order:slot:1} kill -KILL $(pid_of $slot); done; wait; rm started.*
      }
      trial 3 control
      trial 2
    )sh"},
    {.name = "notice_in_recover_takes_disks_copies", .script = kNotice + R"sh(
      SHRINK=1 begin 0123 '' 0 8; control await 60 4 ^ready
      for slot in 3 1 2; do take_away $slot; done; suspend 0
      on_machines 3210 ''; control has 4 'restored 8'
      rm -r disk?/a
      begin 0123 '' 0 9; control await 60 4 ^ready
      take_away 3; take_away 1 2; suspend 0
      must $sennit checkpoint verify disk0/a
      on_machines 3210 ''; has 4 'restored 9'
    )sh"},
    // With this timeout, the restore waits until both spares have enlisted.
    {.name = "folder_keeps_state_from_spares", .script = kNotice + R"sh(
      leave_together() {
        touch held
        SENNIT_PEER_TIMEOUT=100s begin 0123 '--start-with 2' 0 9; control await 60 2 ^ready
        control await 60 2 '^a spare waits'
        for slot in 0 1; do netlab on $slot kill -USR1 $(pid_of $slot); done
        rm held started.*
      }
      folder= leave_together; control await 60 4 '^ready with 9'
      for host in 2 3; do netlab on $host kill -KILL $(pid_of $host); done; wait
      leave_together; wait
      on_machines 23 ''; has 2 'restored 9'
    )sh"},
    {.name = "spares_on_notice_take_only_version", .script = kNotice + R"sh(
      on_machines 23 '' 9 flush
      trial() {
        SENNIT_PEER_TIMEOUT=100s begin 0123 '--start-with 2' 0; control await 60 2 '^ready with 9'
        $1 2; $1 3
        for host in 0 1; do netlab on $host kill -KILL $(pid_of $host); done; wait
        on_machines 0123 ''
      }
      trial notify; control has 2 'restored 9'
      rm -rf disk?/a; on_machines 23 '' 9 flush
      trial take_away; has 2 'restored 9'
    )sh"},
    {.name = "leaver_without_heir_succeeds", .cases = {"full", "failing", "spare", "rank"}, .script = kHeirs + R"sh(
      full() { limit $1 $1 20; begin 012 '' 1 9; await_parts 1 1 1; }
      failing() { full 20; for host in 0 1; do (($1 == 20)) || control within 60 netlab on $host mount -o remount,ro $tmp/own; done; }
      spare() {
        limit $(($1 / 2)) $(($1 / 2)) 20
        begin 2 '' 0 9; await_parts 0 0 1; control await 60 1 ^ready; suspend 0
        SENNIT_PEER_TIMEOUT=100s begin 012 '--start-with 2' 0; control await 60 2 ^ready; control has 1 'with 9'
      }
      rank() {
        limit 20 20 20; SHRINK=1 begin 012 '' 0 9; await_parts 2 2 2
        for host in 0 1; do (($1 == 20)) || control netlab on $host mount -o remount,size=6m $tmp/own; done
      }
      $1 20; leave 2; control is $? 0; end
      $1 4; leave 2; is $? 1; has 1 'errors.Error.*keep this machine.s disk'
      must has_parts 2 $([[ $1 == rank ]] && echo 2 || echo 1)
      end
    )sh"},
    // A disk of 7 MB has room for under three versions, and a write needs two.
    {.name = "bequest_fills_needless_disks", .script = kHeirs + R"sh(
      trial() { limit $1 $2 20; begin 012 '' 1 9; await_parts 1 1 1; must leave 2; end; }
      trial 13 13; control has_parts 0 2; control has_parts 1 2
      trial 7 13; must has_parts 0 1; must has_parts 1 2
      trial 13 7; must has_parts 0 2; must has_parts 1 1
      trial 7 7; has_parts 0 1 && must has_parts 1 2 || { must has_parts 0 2; must has_parts 1 1; }
    )sh"},
    {.name = "bequest_fills_disks_that_stay",
     .open = "The only copy takes the room for one team's next version",
     .script = kHeirs + R"sh(
      trial() {
        limit $1 $1 $1; begin 012 '' 1 9; await_parts 1 1 1; leave 2; control is $? 0
        touch again
        control await 60 2 '^(flushed|cannot flush) again'; rm again; end
        has 2 '^flushed again'
      }
      control trial 13; ((++jobs))
      trial 7
    )sh"},
    // The leaver has 20 s of grace. Whichever heir it asks first, one of the cases stalls that.
    {.name = "stalled_heir_holds_leaver", .cases = {"0", "1"}, .script = kHeirs + R"sh(
      control cc -shared -fPIC -include unistd.h -o stall.so -x c - <<<'
        int fsync(int file) { while (!access(FLAG, F_OK)) usleep(20000); return fdatasync(file); }' -DFLAG="\"$tmp/own/stalled\""
      has_left() { ! netlab on 2 kill -0 $(pid_of 2) 2>/dev/null; }
      trial() {
        limit 20 20 20; LD_PRELOAD=$tmp/stall.so begin 012 '' 1 9; await_parts 1 1 1
        netlab on $1 touch $tmp/own/$2; rm started.*; netlab on 2 kill -USR1 $(pid_of 2)
        must within 20s has_left; must wait ${launchers[2]}; must has_parts $((1 - $1)) 2
        end
      }
      control trial $1 sound; ((++jobs))
      trial $1 stalled
    )sh"},
    // Both members get notice while the only spare is paused for 8 s. The long timeout keeps that a pause under load.
    {.name = "paused_spare_gets_no_bequest", .script = kHeirs + R"sh(
      trial() {
        limit 20 20 20; touch held
        SENNIT_PEER_TIMEOUT=30s begin 012 '--start-with 2' 0 9; await_parts 2 2 0
        control await 60 2 '^a spare waits'
        netlab on 2 kill -$1 $(pid_of 2)
        for slot in 0 1; do netlab on $slot kill -USR1 $(pid_of $slot); done
        rm held started.*; sleep 8; netlab on 2 kill -CONT $(pid_of 2)
        for slot in 0 1; do wait ${launchers[slot]}; is $? 75; done
        must has_parts 2 2; end
      }
      control trial CONT; ((++jobs))
      trial STOP
    )sh"},
    // Both members get notice while the spares are paused for 4 s. Half way the leader is killed, except in the
    // control.
    {.name = "leaver_forgets_spares_after_leader_dies", .script = kHeirs + R"sh(
      spares() { for slot in 2 3; do netlab on $slot kill -$1 $(pid_of $slot); done; }
      trial() {
        limit 20 20 20 20; touch held
        SHRINK=1 begin 0123 '--start-with 2' 0 9; await_parts 2 2 0 0
        control await 60 2 '^a spare waits'; sleep 3
        spares STOP
        for slot in 0 1; do netlab on $slot kill -USR1 $(pid_of $slot); done
        rm held started.*; sleep 2; netlab on 0 kill -$1 $(pid_of 0); sleep 2; spares CONT
        wait ${launchers[0]}
        wait ${launchers[1]}; is $? '@(0|75)'; has_parts 2 2 || must has_parts 3 2
        end
      }
      control trial CONT; ((++jobs))
      trial KILL
    )sh"},
    // Disk 0 has room, and takes 2 s to sync a part. Disk 1 has room for under three versions.
    {.name = "slow_heir_fills_cramped_disk", .open = "The cramped disk gets the files too", .script = kHeirs + R"sh(
      control cc -shared -fPIC $(printf -- '-include %s.h ' stdio string unistd) -o slow.so -x c - <<<'
        int fsync(int file) {
          char link[32], path[4096] = "";
          sprintf(link, "/proc/self/fd/%d", file);
          if (!access(FLAG, F_OK) && readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/part-")) sleep(2);
          return fdatasync(file);
        }' -DFLAG="\"$tmp/own/slow\""
      trial() {
        limit 20 7 20; LD_PRELOAD=$tmp/slow.so begin 012 '' 1 9; await_parts 1 1 1
        netlab on 0 touch $tmp/own/$1; must leave 2; end
        must has_parts 0 2; must has_parts 1 1
      }
      control trial quick; ((++jobs))
      trial slow
    )sh"},
    // The version has 5 MB. A slow disk makes both leavers send it at once.
    {.name = "leavers_crowd_out_their_own_files", .script = kHeirs + R"sh(
      control cc -shared -fPIC -include unistd.h -o slow.so -x c - <<<'
        int fsync(int file) { if (!access(FLAG, F_OK)) usleep(50000); return fdatasync(file); }' -DFLAG="\"$tmp/own/slow\""
      trial() {
        limit 20 20 $1; touch held; netlab on 2 touch $tmp/own/slow
        LD_PRELOAD=$tmp/slow.so begin 012 '--start-with 2' 0 9; await_parts 2 2 0
        control await 60 2 '^a spare waits'
        for slot in 0 1; do netlab on $slot kill -USR1 $(pid_of $slot); done
        rm held started.*
        for slot in 0 1; do wait ${launchers[slot]}; done
        end; has 0 'keep this machine.s disk'; must has_parts 2 2
      }
      control trial 12; ((++jobs))
      trial 6
    )sh"},
    // With this timeout, a question to a machine that has left would outlast the limit.
    {.name = "flush_asks_departed_lenders", .script = kHeirs + R"sh(
      has_left() { ! netlab on $1 kill -0 $(pid_of $1) 2>/dev/null; }
      trial() {
        SENNIT_PEER_TIMEOUT=100s begin 0123 '' 1 "$@"; control await 60 4 ^ready; rm started.*
        for slot in 3 2 1 0; do
          netlab on $slot kill -USR1 $(pid_of $slot); must within 40s has_left $slot; wait ${launchers[slot]}; is $? $((slot ? 0 : 75))
        done
      }
      control trial 9; ((++jobs))
      trial; has 4 '^ready with 9'
    )sh"},
};
