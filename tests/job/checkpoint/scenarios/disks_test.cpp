// Checkpoints on the disks of spares and teams, and on a disk that stalls.
#include "own_disks.hpp"
#include "scenario/scenario.hpp"

static constexpr const char* kCrashBesideStalledDisk = R"sh(
  control cc -shared -fPIC -include unistd.h -include sys/stat.h -o stall.so -x c - <<<'
    int fsync(int file) { mkdir("stalled", 0700); while (access("mended", F_OK)) usleep(10000); return fdatasync(file); }'
  logged job 40 -n 3 --keep-going -- env LD_PRELOAD=$tmp/stall.so $python $here/on_disks.py a 000 7 crash
  has 2 'restored 7'
  must $sennit checkpoint verify a
)sh";

/// `go_on WORD...` leaves version 2, in the folder `$id`, committed on disk 0 and only written on disk 1. A job with
/// these words follows on disks 1 and 2, and then one on disks 2 and 3.
/// `trial OUTCOME SECONDS WORD...` runs silent_team.py, which must report that outcome in time.
/// The disks are in memory, so that no other test's writes are timed.
static const std::string kSilentTeam = R"sh(
  lab 4; mkdir own
  for host in 0 1 2 3; do control netlab on $host mount -t tmpfs none $tmp/own; done
  trial() {
    machines 4 7000 60 -n 4 --name job-$1$2$4 --begin --keep-going -- $python $here/silent_team.py $tmp/own/a "${@:3}" >$log 2>&1
    must await 50 1 '^(flushed|told) after'
    local outcome=$(grep -m 1 -E '^(flushed|told) after' $log)
    for host in 0 1 2 3; do netlab on $host kill -KILL $(pid_of $host) 2>/dev/null; done
    wait; rm restored.*
    echo "${*:3}: $outcome"
    is "$outcome" "$1 *"; holds $(printf %.0f ${outcome##* }) '<=' $2
  }
  control trial flushed 2 save
)sh";

/// For scenarios whose jobs go on with too few disks on purpose, to make a second history.
static const std::string kLacksDisks = "export SENNIT_MAY_LACK_DISKS=1\n";

static const sennit::test::Scenarios kTable{
    {.name = "stalled_disk_blocks_restore_from_memory", .script = kCrashBesideStalledDisk},
    {.name = "stalled_var_tmp_stops_recovery", .script = R"sh(
      control cc -shared -fPIC $(printf -- '-include %s.h ' fcntl stdio string unistd) -o stall.so -x c - <<<'
        int rename(const char* from, const char* to) {
          while (strstr(to, "/var/tmp/") == to && !access("a", F_OK) && access("mended", F_OK)) usleep(10000);
          return renameat(AT_FDCWD, from, AT_FDCWD, to);
        }'
      mkdir stalled
      logged job 40 -n 3 --keep-going -- env LD_PRELOAD=$tmp/stall.so $python $here/on_disks.py a 000 7 crash
      has 2 'restored 7'
    )sh"},
    {.name = "last_write_outlasts_finish", .script = R"sh(
      control cc -shared -fPIC -include unistd.h -o slow.so -x c - <<<'int fsync(int file) { usleep(300000); return fdatasync(file); }'
      logged job 40 -n 3 -- env LD_PRELOAD=$tmp/slow.so $python $here/on_disks.py a 000 6 7
      logged job 40 -n 3 -- $python $here/on_disks.py a 000
      has 3 'restored 7'
    )sh"},
    {.name = "spares_disks_are_overlooked", .script = R"sh(
      control job 40 -n 1 -- $python $here/on_disks.py m@ 1 7 8 9
      logged job 40 -n 2 --start-with 1 --begin -- $python $here/on_disks.py m@ 01 grow 2 flush
      has + 'did not see at its start holds version 3'
      must test -s m1/checkpoint/version-3.*/part-0
    )sh"},
    // As above, but the first roll waits until the job has grown.
    {.name = "first_roll_blames_another_job", .script = R"sh(
      control cc -shared -fPIC $(printf -- '-include %s.h ' stdlib string unistd sys/syscall) -o slow.so -x c - <<<'
        int renameat(int from_folder, const char* from, int to_folder, const char* to) {
          if (strstr(to, "token-") && strstr(to, ".epoch-0.")) while (system("grep -qs \"^restored 1\" " LOG)) usleep(50000);
          return syscall(SYS_renameat2, from_folder, from, to_folder, to, 0);
        }' -DLOG="\"$log\""
      control job 40 -n 1 -- $python $here/on_disks.py m@ 1 7 8 9
      logged job 40 -n 2 --start-with 1 --begin -- env LD_PRELOAD=$tmp/slow.so $python $here/on_disks.py m@ 01 grow 2 flush
      has + 'can become durable.*did not see at its start holds version 3'
    )sh"},
    {.name = "interrupted_commit_fails_later_writes", .script = kLacksDisks + R"sh(
      control job 40 -n 2 -- $python $here/on_disks.py m@ 01 7 flush; cp -r m0 old
      control job 40 -n 2 -- $python $here/on_disks.py m@ 01 8 flush
      id=$(echo m0/*/version-*-1); mv $id $id.written; rm $id.durable; cp -r old/* m0
      logged must job 40 -n 2 --start-with 1 --begin -- $python $here/on_disks.py m@ 01 grow 2 flush
      must $sennit checkpoint verify m1
    )sh"},
    // Version 3 is only written when the next job takes over, and its keeper commits it after that job's last write.
    {.name = "late_commit_passes_for_second_history", .script = R"sh(
      must logged sennit sim power-cuts --seed 731002621
      control job 40 -n 1 -- $python $here/on_disks.py a 0 7 flush; cp -r a late
      control job 40 -n 1 -- $python $here/on_disks.py late 0 8 9 flush
      id=$(cd late; echo */version-*-1); cp -r late/$id a/$id.written
      control job 40 -n 1 -- $python $here/on_disks.py a 0 1 flush
      cp -r late/$id late/$id.durable a/checkpoint
      must $sennit checkpoint verify a
      logged must job 40 -n 1 -- $python $here/on_disks.py a 0 2 flush; has 1 'restored 1'
    )sh"},
    {.name = "own_folder_counts_as_foreign", .script = R"sh(
      control cc -shared -fPIC -D_GNU_SOURCE $(printf -- '-include %s.h ' fcntl stdio string unistd sys/stat) -o squash.so -x c - <<<'
        int fstat(int file, struct stat* facts) {
          char link[32], path[4096] = "";
          sprintf(link, "/proc/self/fd/%d", file);
          const int result = fstatat(file, "", facts, AT_EMPTY_PATH);
          if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "squashed")) facts->st_uid = 65534;
          return result;
        }'
      for step in 1 2; do logged must job 40 -n 2 -- env LD_PRELOAD=$tmp/squash.so $python $here/on_disks.py squashed 00 $step flush; done
      has 2 'restored 1'
      is "$(ls -A squashed | grep -v ^saved-)" checkpoint
    )sh"},
    {.name = "repeated_backup_verifies_old_version", .script = R"sh(
      for step in 1 2; do
        control job 40 -n 1 -- $python $here/on_disks.py night 0 $step flush
        must bash -c "$(grep -oP '^To back up.*?`\K[^`]+' $project/docs/checkpoints.md)"
      done
      logged job 40 -n 1 -- $python $here/on_disks.py backup 0
      has 1 'restored 2'
    )sh"},
    {.name = "samples_with_and_without_teams_are_restored", .script = R"sh(
      cp -r $here/../samples/format-1-{teams,own-disks} .
      logged job 40 -n 2 -- $python $here/on_disks.py format-1-teams 00 teams
      has 2 'restored 9 in team [01]'
      logged job 40 -n 2 -- $python $here/on_disks.py format-1-own-disks/@ 10
      has 2 'restored 9 in team 0'
    )sh"},
    {.name = "sample_with_signs_and_histories_is_restored", .script = R"sh(
      cp -r $here/../samples/format-2 a
      logged job 40 -n 1 -- $python $here/on_disks.py a 0 teams; has 1 'work of 2 teams'
      logged job 40 -n 2 -- $python $here/on_disks.py a 00 teams; has 2 'restored 9 in team [01]'
      cp -r a/team-1/checkpoint a
      logged job 40 -n 1 -- $python $here/on_disks.py a 0; has 1 'two histories'
    )sh"},
    // Disks 1 and 2 have each gone on from the version on disk 0.
    {.name = "sample_with_ancestors_is_restored", .script = R"sh(
      cp -r $here/../samples/format-3 a
      logged job 40 -n 2 -- $python $here/on_disks.py a/@ 12; has 0 ^restored; has + 'two histories'
      logged must job 40 -n 2 -- $python $here/on_disks.py a/@ 02 10 flush; has 1 'restored 9'
    )sh"},
    {.name = "stale_disk_of_earlier_release_is_no_second_history", .script = R"sh(
      cp -r $here/../samples/format-1-own-disks a
      for step in 10 11; do control job 40 -n 1 -- $python $here/on_disks.py a/@ 0 $step flush; done
      logged must job 40 -n 2 -- $python $here/on_disks.py a/@ 01 12 flush; has 1 'restored 11'
    )sh"},
    {.name = "spares_version_is_not_restored", .script = kOwnDisks + R"sh(
      on_machines 23 '' 8 9 flush
      on_machines 0123 '--start-with 2' 10 flush; has 2 'restored 9'
      on_machines 2301 '--start-with 2' flush; has 2 'restored 10'
      SENNIT_MAY_LACK_DISKS=1 on_machines 3 ''; has 1 'restored 10'
    )sh"},
    {.name = "spares_disk_is_unreadable", .script = kOwnDisks + R"sh(
      on_machines 01 '' 8 flush; SENNIT_MAY_LACK_DISKS=1 on_machines 1 '' 9 flush
      mv disk1/a kept; touch disk1/a
      on_machines 01 '--start-with 1'; has 0 '^restored'; has + "process at $(netlab addr 1):.* cannot read"
      mv kept disk2/a
      on_machines 0312 '--start-with 2' 10 flush; has 1 'restored 9'
      must test -s disk3/a/checkpoint/version-3.*/part-0
    )sh"},
    {.name = "teams_miss_their_disks", .script = kOwnDisks + R"sh(
      on_machines 012 '' teams 8 flush
      on_machines 120 '' teams 9 flush; has 3 'restored 8'
      on_machines 012 '' teams; has 3 'restored 9'
    )sh"},
    {.name = "written_off_team_restores_nothing", .script = kOwnDisks + R"sh(
      (await 50 2 ^restored; within 30 eval '(($(pgrep -c -x python3) == 1))'; netlab on 1 kill -CONT $(pid_of 1)) &
      on_machines 012 '' teams oversleep
      has 0 'in team 1'; has 1 'errors.(Revoked|PeerFailed|WrittenOff)'
    )sh"},
    {.name = "new_teams_work_is_never_restored", .script = R"sh(
      logged job 40 -n 2 --restart 1 -- $python $here/on_disks.py a 00 teams 1 lose_team 9 flush
      control has 1 'in team 2'
      logged job 40 -n 2 -- $python $here/on_disks.py a 00 teams
      has 2 'restored 9 '
    )sh"},
    // A version that the successor has not seen is committed while it claims the folder.
    {.name = "successors_restore_throws_after_filling", .script = R"sh(
      control cc -shared -fPIC $(printf -- '-include %s.h ' stdlib string unistd sys/syscall) -o race.so -x c - <<<'
        int openat(int folder, const char* name, int flags, int mode) {
          if (!strncmp(name, "job-", 4) && !rmdir("armed")) system("cp -r later/checkpoint/version-* a/team-1/checkpoint");
          return syscall(SYS_openat, folder, name, flags, mode);
        }'
      control job 40 -n 1 -- $python $here/on_disks.py a/team-1 0 8 flush; cp -r a/team-1 later
      control job 40 -n 1 -- $python $here/on_disks.py later 0 9 flush
      mkdir armed
      logged job 40 -n 2 --restart 1 -- env LD_PRELOAD=$tmp/race.so $python $here/on_disks.py a 00 teams lose_team
      control test ! -d armed
      has 1 'restored [89] in team 2'; has 0 InvalidArgument
      SENNIT_MAY_LACK_DISKS=1 logged job 40 -n 1 -- $python $here/on_disks.py a/team-1 0; has 1 'restored 9'
    )sh"},
    {.name = "reading_successor_ends_others_writes", .open = "The writer's flush is refused", .script = R"sh(
      trial() {
        logged job 60 -n 1 -- $python $here/on_disks.py a/team-1 0 8 flush await_reader 9 flush &
        control within 40 test -d written
        control job 40 -n 2 --restart 1 -- $python $here/on_disks.py a 00 teams $1
        rmdir written
        must wait $!
      }
      control trial
      trial lose_team
    )sh"},
    {.name = "chained_jobs", .cases = {"0 10", "2 10"}, .script = kOwnDisks + ". $here/chained_jobs.sh"},
    // The first case leaves the race to chance. In the second, team 0 restores 5 s after a crash in the other.
    {.name = "chained_jobs_with_early_faults", .cases = {"2 10", "2 3 1 5"}, .script = kOwnDisks + R"sh(
      on_machines 01 '' teams 9 flush; on_machines 10 '' teams; control has 2 'restored 9'
      rm -r disk?/a
      export EARLY_FAULTS=1 FIRST_TEAMS_DELAY=${4:-0}
      . $here/chained_jobs.sh
    )sh"},
    {.name = "late_spare_gives_older_version", .script = kOwnDisks + R"sh(
      on_machines 0 '' 9 flush; SENNIT_PEER_TIMEOUT=100s on_machines 10 '--start-with 1' 10 flush
      on_machines 01 '--start-with 1' await_spare; control has 1 'restored 10'
      on_machines 01 '--start-with 1' await_spare late; has 0 'restored 9'
      SENNIT_PEER_TIMEOUT=20s on_machines 01 '--start-with 1' await_spare late; has 1 'restored 10'
    )sh"},
    {.name = "later_spare_is_never_told", .script = kOwnDisks + R"sh(
      trial() {
        rm -rf disk?/a
        on_machines 01 '' 10 flush
        on_machines 10 '--start-with 1' $1 11 flush await_spare await_mark 13 flush
        on_machines 0 ''; has 0 '^restored'; has 1 SENNIT_MAY_LACK_DISKS=1
        on_machines 01 '--start-with 1' late await_spare; has 1 '^restored 13|machines that it lacks'
        on_machines 01 '--start-with 1' await_spare; has 1 '^restored 13'
      }
      control trial
      trial late
    )sh"},
    {.name = "room_to_grow_refuses_whole_disks", .script = kOwnDisks + R"sh(
      absent=2
      trial() {
        rm -rf disk?/a
        on_machines 01 '--start-with 2 --keep-going' 1 flush $1 2 flush
        control $sennit checkpoint verify disk[01]/a
        on_machines 01 '--start-with 2 --keep-going'; has + '^restored 2'; has 2 '^restored (2|None)'
      }
      control trial
      trial shrink
    )sh"},
    {.name = "absent_spares_refuse_latest_version", .script = kOwnDisks + kLacksDisks + R"sh(
      on_machines 01 '' 8 flush; on_machines 02 '' 9 flush
      on_machines 01 ''; control has 2 'restored 9'
      absent=2 on_machines 01 '--start-with 2'; has 2 'restored 9'
    )sh"},
    // A write-off takes about 9.7 s. A second question would fail after 17 s.
    {.name = "silent_team_holds_up_first_restore", .script = kOwnDisks + R"sh(
      (await 50 1 '^pid 1'; began=$SECONDS; await 50 2 ^restored; echo $((SECONDS - began)) >took; netlab on 1 kill -KILL $(pid_of 1)) &
      on_machines 012 '' teams oversleep
      holds $(<took) '<' 15
    )sh"},
    {.name = "silent_team_holds_up_first_flush", .script = kSilentTeam + R"sh(
      control trial told 2 crash
      trial told 10 crash pause
      trial flushed 10 save pause
    )sh"},
    {.name = "first_flush_waits_for_silent_team",
     .open = "The flush waits until the silent rank is written off",
     .script = kSilentTeam + "trial flushed 2 save pause"},
    {.name = "early_failure_gives_older_version", .script = kOwnDisks + R"sh(
      on_machines 01 '' 9 flush; SENNIT_PEER_TIMEOUT=100s on_machines 201 '--start-with 1' 10 flush
      on_machines 012 --keep-going; control has 1 'restored 10'
      on_machines 012 --keep-going early_crash; has 0 '^restored|DataLost'; has + 'machines that it lacks'
      on_machines 01 ''; has 0 '^restored'; has + SENNIT_MAY_LACK_DISKS=1
      on_machines 012 ''; has 1 'restored 10'
    )sh"},
    // Host 1 has the only copy of team 0's version, and dies between listing and reading it.
    {.name = "lost_lender_calls_version_lost", .script = kOwnDisks + R"sh(
      control cc -shared -fPIC $(printf -- '-include %s.h ' signal string unistd sys/syscall) -o die.so -x c - <<<'
        int openat(int folder, const char* name, int flags, int mode) {
          if (!strcmp(name, "part-0") && !faccessat(folder, "doomed", F_OK, 0)) raise(SIGKILL);
          return syscall(SYS_openat, folder, name, flags, mode);
        }'
      on_machines 1 '' 9 flush; touch $(echo disk1/a/*/version-*-1)/doomed
      LD_PRELOAD=$tmp/die.so on_machines 021 --keep-going teams; has 0 'in team 0|DataLost: version'; has 1 'machines that it lacks'
      on_machines 021 '' teams; has 1 'restored 9 in team 0'
    )sh"},
    // Host 1 has the only record of team 0's ancestors, and dies between opening and reading it.
    {.name = "lost_lender_passes_for_bad_disk", .script = kOwnDisks + R"sh(
      control cc -shared -fPIC $(printf -- '-include %s.h ' signal string unistd sys/syscall) -o die.so -x c - <<<'
        int openat(int folder, const char* name, int flags, int mode) {
          static int opened;
          if (strstr(name, "ancestors") && !faccessat(folder, "doomed", F_OK, 0) && ++opened == 2) raise(SIGKILL);
          return syscall(SYS_openat, folder, name, flags, mode);
        }'
      on_machines 1 '' 9 flush; touch $(echo disk1/a/*/version-*-1)/doomed; unset SENNIT_MAY_START_FRESH
      LD_PRELOAD=$tmp/die.so on_machines 01 '--start-with 1'; control has 1 'signal 9'
      has 0 '^restored|No such device'; has 1 'check the path and the machines'
    )sh"},
    // The first two machines have dropped out in turn, so neither was told of the last version.
    {.name = "absent_spares_give_older_version", .script = kOwnDisks + R"sh(
      on_machines 01 '' 8 flush; SENNIT_MAY_LACK_DISKS=1 on_machines 02 '' 9 flush
      absent=2 on_machines 012 '--start-with 2'; control has 2 'restored 9'
      SENNIT_MAY_LACK_DISKS=1 on_machines 23 '' 10 flush
      absent=2 on_machines 01 '--start-with 2'; has 0 '^restored'; has + 'machines that it lacks'
    )sh"},
    {.name = "stale_disk_alone_gives_older_version", .script = kOwnDisks + R"sh(
      on_machines 01 '' 9 flush; SENNIT_MAY_LACK_DISKS=1 on_machines 12 '' 10 flush
      SENNIT_MAY_LACK_DISKS=1 on_machines 02 ''; control has 2 'restored 10'
      on_machines 03 ''; has 0 ^restored; has + '1 of the 2 disks.*SENNIT_MAY_LACK_DISKS=1'
    )sh"},
    {.name = "longer_history_hides_earlier_one", .script = kLacksDisks + R"sh(
      control job 40 -n 1 -- $python $here/on_disks.py m@ 0 8 9 flush
      control job 40 -n 1 -- $python $here/on_disks.py m@ 1 1 flush
      logged job 40 -n 2 -- $python $here/on_disks.py m@ 01; control has + 'two histories'
      for step in 2 3; do
        control job 40 -n 1 -- $python $here/on_disks.py m@ 1 $step flush
        logged job 40 -n 2 -- $python $here/on_disks.py m@ 01 4 flush; has + 'two histories'
      done
      logged job 40 -n 2 --start-with 1 --begin -- $python $here/on_disks.py m@ 10 grow 5 flush
      has + 'did not see at its start holds version 2'
      must test -s m0/checkpoint/version-2.*/part-0
      $sennit checkpoint verify m0 m1; is $? 1
      rm -r m1
      logged job 40 -n 2 -- $python $here/on_disks.py m@ 01; has 1 'restored 9'
    )sh"},
    {.name = "longer_branch_hides_earlier_one", .script = kLacksDisks + R"sh(
      control job 40 -n 2 -- $python $here/on_disks.py m@ 01 7 flush
      control job 40 -n 1 -- $python $here/on_disks.py m@ 0 8 9 flush
      control job 40 -n 1 -- $python $here/on_disks.py m@ 1 1 flush
      logged job 40 -n 2 -- $python $here/on_disks.py m@ 01; control has + 'two histories'
      control job 40 -n 1 -- $python $here/on_disks.py m@ 1 2 flush
      logged job 40 -n 2 -- $python $here/on_disks.py m@ 01 3 flush
      must test -s m0/checkpoint/version-3.*/part-0
      has + 'two histories'
      control job 40 -n 1 -- $python $here/on_disks.py m@ 1 4 5 flush
      logged job 40 -n 2 --start-with 1 --begin -- $python $here/on_disks.py m@ 10 grow 6 flush
      has + 'did not see at its start holds version 3'
      must test -s m0/checkpoint/version-3.*/part-0
      $sennit checkpoint verify m0 m1; is $? 1
      logged $sennit checkpoint list m0 m1; has 1 'version 3: of another history'
      rm -r m1
      logged job 40 -n 2 -- $python $here/on_disks.py m@ 01; has 1 'restored 9'
    )sh"},
    // Disk 2 is merely stale, and disk 3 has a branch. Only an added rank, and then a mended disk, keep the ancestry.
    {.name = "ancestry_outlives_ranks_and_disks", .script = kLacksDisks + R"sh(
      control job 40 -n 2 -- $python $here/on_disks.py m@ 02 7 flush; cp -r m2 m3
      control job 40 -n 1 -- $python $here/on_disks.py m@ 3 8 flush
      control job 40 -n 1 -- $python $here/on_disks.py m@ 0 1 flush
      control job 40 -n 2 --start-with 1 --begin -- $python $here/on_disks.py m@ 01 grow 2 flush; rm -r m0
      control job 40 -n 2 -- $python $here/on_disks.py m@ 41 flush; rm -r m1
      logged job 40 -n 2 -- $python $here/on_disks.py m@ 34 3 flush; has + 'two histories'
      record=$(echo m4/*/version-*-1)/ancestors.format-3; mv $record kept; ln -s nowhere $record
      logged job 40 -n 2 -- $python $here/on_disks.py m@ 34 3 flush; has 0 ^restored; has + 'cannot read'
      must test -s m3/checkpoint/version-2.*/part-0
      rm $record; head -c 48 kept >$record
      logged job 40 -n 2 -- $python $here/on_disks.py m@ 24; has + 'DataLost.*is damaged'
      rm $record
      logged must job 40 -n 2 -- $python $here/on_disks.py m@ 24; has 2 'restored 2'
      mv kept $record
      logged must job 40 -n 2 -- $python $here/on_disks.py m@ 24 3 flush; has 2 'restored 2'
      is "$(ls m2/checkpoint | grep -c '^version-1\.')" 0
    )sh"},
    {.name = "verify_passes_damaged_ancestors", .script = kLacksDisks + R"sh(
      control job 40 -n 2 -- $python $here/on_disks.py m@ 01 7 flush
      control job 40 -n 1 -- $python $here/on_disks.py m@ 0 8 9 flush
      control job 40 -n 1 -- $python $here/on_disks.py m@ 1 1 2 3 flush
      logged job 40 -n 2 -- $python $here/on_disks.py m@ 01 4 flush; control has + 'two histories'
      printf X | dd of=$(echo m1/*/version-*-1)/ancestors.format-3 bs=1 seek=9 conv=notrunc status=none
      logged $sennit checkpoint verify m1; has 1 'ancestors.*corrupt'
      $sennit checkpoint verify m0 m1; is $? 1
      logged job 40 -n 2 -- $python $here/on_disks.py m@ 01 4 flush; has 0 ^restored
      must test -s m0/checkpoint/version-3.*/part-0
      must logged job 40 -n 1 -- $python $here/on_disks.py m@ 1 4 flush; has 1 'restored 3'
    )sh"},
    {.name = "interrupted_commit_blocks_later_jobs", .open = "The last job is refused", .script = kLacksDisks + R"sh(
      on_disks() { job 40 -n ${#1} -- $python $here/on_disks.py m@ "$@"; }
      trial() {
        rm -rf m? old
        control on_disks 01 7 flush; cp -r m1 old
        control on_disks 01 8 flush
        id=$(echo m1/*/version-*-1); mv $id $id.written; rm $id.durable; cp -r old/* m1
        control on_disks 12 "$@"; control on_disks 23 9 10 11 flush
        must on_disks 0123 12 flush
      }
      control trial 8 flush
      trial flush
    )sh"},
    // One disk has not committed version 2, but a mark there shows that a job has made it durable.
    {.name = "marked_commit_is_second_history", .script = kLacksDisks + R"sh(
      on_disks() { job 40 -n ${#1} -- $python $here/on_disks.py m@ "$@"; }
      control on_disks 01 7 flush; cp -r m1 old
      control on_disks 01 8 flush
      id=$(echo m1/*/version-*-1); mv $id $id.written; rm $id.durable; cp -r old/* m1
      control on_disks 12 flush; control on_disks 23 9 10 11 flush
      touch $id.durable
      $sennit checkpoint verify m?; is $? 1
      logged on_disks 0123 12 flush; has + 'two histories'; must test -s m0/checkpoint/version-2.*/part-0
    )sh"},
    // A commit that was cut short is all that is left of a flushed history, and a job on other machines begins afresh.
    {.name = "interrupted_commit_hides_confirmed_history", .script = kLacksDisks + R"sh(
      on_disks() { job 40 -n ${#1} -- $python $here/on_disks.py m@ "$@"; }
      trial() {
        rm -rf m?
        control on_disks 01 98 flush 99 flush 100 flush
        control on_disks 02 101 flush
        rm -r m[02]/*/version-[123].* m[02]/*/*.durable 2>/dev/null
        id=$(echo m2/*/version-4.*); [[ $1 == whole ]] || control mv $id $id.written
        control on_disks 34 1 flush
        $sennit checkpoint verify m[0234]; is $? 1
        logged on_disks 0234 2 flush; has + 'two histories'; must test -s m0/checkpoint/version-4.*/part-0
      }
      control trial whole
      trial cut_short
    )sh"},
    // Two jobs die as disk 2 renames a folder. The next lacks disk 0 and begins afresh, and then all disks meet.
    {.name = "takeover_hides_confirmed_history", .script = kLacksDisks + R"sh(
      control cc -shared -fPIC $(printf -- '-include %s.h ' glob signal stdlib string unistd sys/syscall) -o die.so -x c - <<<'
        int renameat(int from_folder, const char* from, int to_folder, const char* to) {
          if (strstr(from, getenv("DIE_AT")) && atoi(getenv("SENNIT_JOB_RANK")) == 1) {
            for (glob_t found; glob(getenv("DIE_AFTER"), 0, NULL, &found) != 0;) usleep(10000);
            kill(getpid(), SIGKILL);
          }
          return syscall(SYS_renameat2, from_folder, from, to_folder, to, 0);
        }'
      on_disks() { job 40 -n ${#1} -- $python $here/on_disks.py m@ "$@"; }
      dying() { job 40 -n 2 -- env DIE_AT=$1 "DIE_AFTER=m0/*/$2" LD_PRELOAD=$tmp/die.so $python $here/on_disks.py m@ 02 $3 flush; }
      trial() {
        rm -rf m?
        control on_disks 01 98 flush 99 flush 100 flush
        dying $1 "version-4.*$2" 101; control ls -d m2/*/version-4.*$1
        dying .partial "version-$3.*.written" 102; control ls -d m2/*/version-$3.*.partial
        SENNIT_MAY_START_FRESH=0 logged on_disks 23 1 flush; has 0 ^restored; has + SENNIT_MAY_START_FRESH=1
        control on_disks 23 1 flush
        $sennit checkpoint verify m[023]; is $? 1
        logged on_disks 023 2 flush; has + 'two histories'
        rm -r m[23]; logged must on_disks 01; has 2 "restored $((96 + $3))"
      }
      control trial .partial .written 4
      trial .written .durable 5
    )sh"},
    {.name = "verify_passes_folder_that_no_job_reads", .script = R"sh(
      control job 40 -n 1 -- $python $here/on_disks.py saved 0 5 flush
      fresh() { rm -rf night far; cp -a saved night; }
      # `judge FOLDER...`: the command passes exactly if a job restores the version.
      judge() {
        $sennit checkpoint verify "$@"; local passes=$(($? == 0))
        logged job 40 -n 1 -- $python $here/on_disks.py night 0; has $passes 'restored 5'
      }
      fresh; control judge night; control judge night/*
      ln -s night checkpoint; control judge checkpoint
      fresh; mv night/checkpoint{,.bak}; judge night
      fresh; mkdir far; mv night/checkpoint far; ln -s ../far/checkpoint night; judge night/*; judge night/*/
      # Whichever name the folder lists first must not hide the other.
      for n in 1 2 3 4 5 6; do
        fresh; mv night/checkpoint{,-$n}; ln -s checkpoint-$n night/checkpoint; judge night
        fresh; ln -s checkpoint night/checkpoint.$n; judge night
      done
      control job 40 -n 2 -- $python $here/on_disks.py a 00 teams 5 flush; control $sennit checkpoint verify a/*
      mkdir other; mv a/team-1 other; ln -s ../other/team-1 a; $sennit checkpoint verify a/*; is $? 1
    )sh"},
    {.name = "verify_fails_for_root", .script = R"sh(
      control job 40 -n 2 -- $python $here/on_disks.py a 00 teams 9 flush
      control $sennit checkpoint verify a
      needs 'other users' chown -R 60002 a
      must $sennit checkpoint verify a
      chown 0 a; chmod 1777 a; must $sennit checkpoint verify a
      chown 60003 a/team-1/checkpoint; logged $sennit checkpoint verify a; is $? 1; has 1 'another user'
      chown 60002 a/team-1/checkpoint; chmod 755 a; logged $sennit checkpoint verify a; is $? 1; has 2 'another user'
    )sh"},
    // Host 0 has only the mark of the first history, and comes too late for the restore of the second.
    {.name = "mark_replaces_other_historys_mark", .script = kOwnDisks + R"sh(
      on_machines 2 '' 9 flush
      mark=$(cd disk2; echo a/*/*.durable); mkdir -p disk0/a/checkpoint; cp disk2/$mark disk0/$mark
      on_machines 10 '--start-with 1' 1 flush after_restore await_spare await_later_mark; control has 1 'restored nothing'
      control test "$(ls disk0/a/checkpoint | grep -c -v '^version-1\.')" = 1
      must test -e disk0/$mark
      on_machines 01 ''; has + 'two histories'
    )sh"},
    {.name = "verify_passes_folder_without_a_team", .script = R"sh(
      control job 40 -n 3 -- $python $here/on_disks.py a 000 teams 9 flush
      for folders in a 'a/*' 'a/team-*' a/team-2; do control $sennit checkpoint verify $folders; done
      for lost in team-1 team-2 checkpoint; do
        cp -alT a without-$lost; rm -r without-$lost/$lost
        $sennit checkpoint verify without-$lost; is $? 1
        $sennit checkpoint verify without-$lost/*; is $? 1
      done
      control job 40 -n 3 -- $python $here/on_disks.py m@ 010 teams 9 flush
      must $sennit checkpoint verify m0
    )sh"},
    {.name = "marks_break_backups",
     .open = "The other team's mark counts as a lost version",
     .script = kOwnDisks + R"sh(
      on_machines 01 '' teams 9 flush
      control $sennit checkpoint verify disk[01]/a
      must $sennit checkpoint verify disk0/a
    )sh"},
    {.name = "job_without_disks_finds_nothing_saved", .script = kOwnDisks + R"sh(
      on_machines 01 '' 9 flush; unset SENNIT_MAY_START_FRESH
      on_machines 10 ''; control has 2 'restored 9'
      on_machines 23 ''; has 0 ^restored; has + SENNIT_MAY_START_FRESH=1
    )sh"},
    {.name = "rewritten_part_is_restored", .open = "A changed file with a right CRC is restored", .script = R"sh(
      for step in save rewrite; do control job 40 -n 1 -- $python $here/rewritten_part.py $step; done
      logged job 40 -n 1 -- $python $here/rewritten_part.py restore; has 0 forged
    )sh"},
    {.name = "further_ranks_restore_nothing", .script = R"sh(
      control job 40 -n 2 -- $python $here/on_disks.py a 00 9 flush; unset SENNIT_MAY_GROW SENNIT_MAY_SHRINK
      logged job 40 -n 2 -- $python $here/on_disks.py a 00; control has 2 'restored 9'
      logged job 40 -n 3 --keep-going -- $python $here/on_disks.py a 000; has 0 ^restored; has 3 SENNIT_MAY_GROW=1
      SENNIT_MAY_GROW=1 logged job 40 -n 1 -- $python $here/on_disks.py a 0; has 0 ^restored; has 1 SENNIT_MAY_SHRINK=1
      SENNIT_MAY_GROW=yes logged must job 40 -n 3 -- $python $here/on_disks.py a 000; has 1 'restored None'
      SENNIT_MAY_SHRINK=On logged must job 40 -n 1 -- $python $here/on_disks.py a 0; has 1 'restored 9'
      logged job 40 -n 2 --keep-going -- $python $here/on_disks.py '' 00 1 shrink; has 1 SENNIT_MAY_SHRINK=1
    )sh"},
    {.name = "unseen_version_is_not_restored", .cases = {"spare", "teams"}, .script = R"sh(
      control job 40 -n 1 -- $python $here/on_disks.py m@ 1 9 flush; unset SENNIT_MAY_START_FRESH
      if [[ $1 == spare ]]; then
        logged job 40 -n 2 --start-with 1 --begin -- $python $here/on_disks.py m@ 01 grow
      else
        logged job 40 -n 2 -- $python $here/on_disks.py m@ 01 teams
      fi
      has 0 'restored nothing in team 0'; has + 'm0/checkpoint.*SENNIT_MAY_START_FRESH=1'
    )sh"},
    {.name = "further_teams_are_not_restored", .script = kOwnDisks + R"sh(
      control job 40 -n 3 -- $python $here/on_disks.py a 000 teams 9 flush; cp -r a before
      logged job 40 -n 2 --keep-going -- $python $here/on_disks.py a 00 teams 10 flush
      has 0 ^restored; has 2 'InvalidArgument.*work of 3 teams.*folder team-2 '
      must diff -r a before
      logged job 40 -n 1 -- $python $here/on_disks.py a 0; has 1 'restored 9'
      for each in before/{,team-?/}checkpoint; do mv $each $each-mesh; done; rm before/saved-*
      logged job 40 -n 2 -- $python $here/on_disks.py before 00 teams 1 flush; has 2 'restored nothing'
      mv a/team-2 away
      logged job 40 -n 2 -- $python $here/on_disks.py a 00 teams; has 2 'restored 9'
      on_machines 012 '' teams 9 flush
      for hosts in 02 01; do on_machines $hosts --keep-going teams; has 0 ^restored; has + 'work of 3 teams'; done
    )sh"},
    {.name = "job_ignores_signs_of_teams", .script = kOwnDisks + R"sh(
      on_machines 01 '' teams 9 flush
      on_machines 01 '' teams; control has 2 'restored 9'
      for host in 0 1; do mv disk$host/a/team-1 kept$host; done; rm disk1/a/team-1.format-1
      on_machines 01 --keep-going teams; has 0 'in team 1'; has 1 'DataLost.*team-1.format-1'
      mv kept0 disk0/a/team-1; mv disk0/a/team-1/checkpoint{,-mesh}; rm disk?/a/saved-*
      on_machines 01 '' teams; has 1 'restored nothing in team 1'; has 1 'restored 9 in team 0'
      rm -r disk?/a/checkpoint
      on_machines 01 --keep-going teams; has 0 'in team 0'; has 1 'DataLost.*team-0.format-1'
      rm disk?/a/team-0.format-1
      on_machines 01 '' teams; has 2 'restored nothing'
    )sh"},
    {.name = "unreadable_team_is_left_out", .script = R"sh(
      control job 40 -n 3 -- $python $here/on_disks.py a 000 teams 9 flush
      trial() {
        logged job 40 -n 2 --keep-going -- setpriv --bounding-set -dac_override,-dac_read_search $python $here/on_disks.py a 00 teams
        has 0 ^restored; has 2 'work of 3 teams'
      }
      control trial
      chmod 0 a/team-2; trial; chmod 700 a/team-2
      chmod 300 a; trial
      mv a/team-2 away
      logged job 40 -n 2 -- setpriv --bounding-set -dac_override,-dac_read_search $python $here/on_disks.py a 00 teams
      chmod 700 a; has 2 'restored 9'
    )sh"},
    {.name = "dangling_link_gives_nothing_saved", .script = R"sh(
      mkdir disk; ln -s disk link
      for folder in link link/ link/deep/er; do
        control job 40 -n 1 -- $python $here/on_disks.py $folder 0 9 flush
        mv disk away
        logged job 40 -n 1 -- $python $here/on_disks.py $folder 0; has 0 ^restored; has 1 'leads nowhere'
        mv away disk
        logged job 40 -n 1 -- $python $here/on_disks.py $folder 0; has 1 'restored 9'
      done
      ln -s away disk/checkpoint.log; must $sennit checkpoint verify disk
      for name in checkpoint-mesh team-1; do
        control $sennit checkpoint verify disk
        ln -s away disk/$name; $sennit checkpoint verify disk; is $? 1; rm disk/$name
      done
    )sh"},
    {.name = "verify_passes_foreign_folder", .script = R"sh(
      control cc -shared -fPIC -D_GNU_SOURCE $(printf -- '-include %s.h ' fcntl unistd sys/stat) -o owner.so -x c - <<<'
        int fstat(int file, struct stat* facts) {
          const int result = fstatat(file, "", facts, AT_EMPTY_PATH);
          if (!faccessat(file, "given-away", F_OK, 0)) facts->st_uid = 60002;
          return result;
        }'
      control job 40 -n 1 -- $python $here/on_disks.py a 0 9 flush
      for folder in a/checkpoint a/checkpoint/version-*-1; do
        control env LD_PRELOAD=$tmp/owner.so $sennit checkpoint verify a
        touch $folder/given-away
        logged job 40 -n 1 -- env LD_PRELOAD=$tmp/owner.so $python $here/on_disks.py a 0; control has 1 'another user'
        logged env LD_PRELOAD=$tmp/owner.so $sennit checkpoint verify a; is $? 1; has 1 'another user'
        rm $folder/given-away
      done
    )sh"},
    {.name = "unformed_team_is_not_restored", .script = kOwnDisks + R"sh(
      on_machines 01 '' teams 9 flush
      on_machines 01 '' teams; control has 2 'restored 9'
      absent=1 on_machines 0 '--start-with 1' teams; has + 'DataLost.*teams_redo_lost_work'
    )sh"},
    {.name = "saves_in_other_order_hang", .cases = {"barrier", "other"}, .open = "No error comes", .script = R"sh(
      trial() {
        logged job 20s -n 2 --keep-going -- $python $here/on_disks.py a 00 disagree "$@"
        holds $? '<' 124
        has 2 InvalidArgument
      }
      control trial first $1
      trial later $1
    )sh"},
    {.name = "save_after_ctrl_c_fails", .script = R"sh(
      logged must job 40 -n 2 -- $python -c 'if True:
        import sennit
        job = sennit.join(); checkpoint = sennit.Checkpoint(job); checkpoint.save(step=1)
        if job.rank == 0: job.world.abort()
        assert checkpoint.save(step=2) == 2'
    )sh"},
    {.name = "slow_thread_fails_other_checkpoints", .script = R"sh(
      trial() { logged must job 60 -n 2 -- $python -c 'if True:
        import concurrent.futures, sys, time, sennit
        job = sennit.join(); both = [sennit.Checkpoint(job, name=name) for name in "ab"]; [each.restore() for each in both]
        save = lambda i: time.sleep(int(sys.argv[1]) * (i != job.rank)) or both[i].save()
        list(concurrent.futures.ThreadPoolExecutor(2).map(save, (0, 1)))' $1; }
      control trial 1
      trial 14
    )sh"},
    {.name = "stalled_var_tmp_blocks_join", .open = "`join` waits for the disk", .script = R"sh(
      control cc -shared -fPIC $(printf -- '-include %s.h ' fcntl string unistd sys/stat) -o stall.so -x c - <<<'
        int lstat(const char* path, struct stat* facts) {
          while (strstr(path, "/var/tmp/") == path && !access("broken", F_OK)) sleep(1);
          return fstatat(AT_FDCWD, path, facts, AT_SYMLINK_NOFOLLOW);
        }'
      trial() { logged must job $1 -n 2 -- env LD_PRELOAD=$tmp/stall.so $python $here/on_disks.py a 00; }
      control trial 60
      touch broken
      trial 15
    )sh"},
    {.name = "stalled_disk_blocks_flush", .open = "`flush` waits for as long as the disk stalls", .script = R"sh(
      control cc -shared -fPIC -include unistd.h -include sys/stat.h -o stall.so -x c - <<<'
        int fsync(int file) { while (!access("broken", F_OK)) mkdir("stalled", 0700), sleep(1); return fdatasync(file); }'
      trial() { logged job 20s -n 2 -- env LD_PRELOAD=$tmp/stall.so $python $here/on_disks.py $1 00 7 flush; }
      control trial a
      touch broken
      trial b; status=$?
      control test -d stalled
      holds $status '<' 124
    )sh"},
};
