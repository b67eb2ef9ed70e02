// What a job may do only if its user says so: begin a history, or go on with too few disks.
#include "own_disks.hpp"
#include "scenario/scenario.hpp"

/// `run DISKS STEP...` runs words.py, with a rank on each of those disks, and no word but that for a smaller job.
static const std::string kWordless = R"sh(
  unset SENNIT_MAY_START_FRESH
  run() { logged job 40 -n ${#1} --keep-going -- $python $here/words.py "$@"; }
)sh";

static const sennit::test::Scenarios kWordsTable{
    {.name = "history_begins_only_on_users_word", .script = kWordless + R"sh(
      run 00 a:restore a:save; has 4 'failed.*SENNIT_MAY_START_FRESH=1.*may_start_fresh=True'
      must test ! -e m0
      run 00 a:may_start_fresh a:restore a:save a:flush; has 2 'restore gave 0'; has 2 'flush gave 1'
      run 00 a:restore; has 2 'gave 1'
      SENNIT_MAY_START_FRESH=true run 11 a:save a:flush; has 2 'flush gave 1'
      logged job 40 -n 2 -- bash -c 'SENNIT_MAY_START_FRESH=$SENNIT_JOB_RANK exec $python $here/words.py 22 a:restore'
      has 2 'gave 0'
    )sh"},
    {.name = "new_name_needs_its_own_word", .script = kWordless + R"sh(
      run 01 a:may_start_fresh a:save a:flush
      run 01 a:restore b:restore; has 2 'b:restore failed.*SENNIT_MAY_START_FRESH'
      run 01 a:restore b:may_start_fresh b:restore b:save b:flush; has 2 'b:restore gave 0'; has 2 'b:flush gave 1'
      # Only `a` moves to other disks, and takes the sign of `b` along.
      run 0123 a:restore a:save a:flush; control has 4 'flush gave 2'
      SENNIT_MAY_LACK_DISKS=1 run 23 a:restore a:save a:flush; rm -r m0 m1
      SENNIT_MAY_LACK_DISKS=1 run 23 a:restore b:restore; has 2 'b:restore failed'
      SENNIT_MAY_START_FRESH=1 run 23 a:restore b:restore c:restore
      has 2 'b:restore failed.*though one was saved there'; has 2 'c:restore gave 0'
      must rm $(grep -oP 'the empty file \K\S+' $log)
      run 23 b:may_start_fresh b:restore; has 2 'b:restore gave 0'
    )sh"},
    {.name = "new_team_needs_a_word", .script = R"sh(
      control job 40 -n 2 -- $python $here/on_disks.py a 00 teams 9 flush; unset SENNIT_MAY_START_FRESH
      logged job 40 -n 3 --keep-going -- $python $here/on_disks.py a 000 teams
      has 0 'in team 2'; has 1 'team-2/checkpoint.*SENNIT_MAY_START_FRESH=1'
      logged must job 40 -n 3 -- $python $here/on_disks.py a 000 teams redo 10 flush
      has 2 'restored 9'; has 1 'restored nothing in team 2'
      rm -r a/team-2 a/team-2.format-1
      logged job 40 -n 3 --keep-going -- $python $here/on_disks.py a 000 teams redo
      has 0 'in team 2'; has 1 'though one was saved there'
      logged job 40 -n 2 --keep-going -- $python $here/on_disks.py b 00 teams redo; has 0 ^restored
      has + 'SENNIT_MAY_START_FRESH=1'
    )sh"},
    // Each disk of the sample has all parts. The others, m2 and m3, are empty.
    {.name = "old_version_needs_most_disks", .script = kWordless + R"sh(
      for disk in 0 1; do cp -r $here/../samples/format-1-own-disks/$disk m$disk; done
      on_disks() { logged job 40 -n ${#1} --keep-going -- $python $here/on_disks.py m@ $1; }
      for disks in 0 01 012; do on_disks $disks; has + 'restored 9'; done
      for disks in 02 0002 0123; do on_disks $disks; has 0 ^restored; has + 'earlier release.*SENNIT_MAY_LACK_DISKS=1'; done
      SENNIT_MAY_LACK_DISKS=1 on_disks 02; has 2 'restored 9'
    )sh"},
    // The second team saves for the first time once the first has lost its machine, which the next job has again.
    {.name = "untold_team_passes_for_new", .script = kOwnDisks + R"sh(
      trial() {
        rm -rf disk?/a
        SENNIT_MAY_START_FRESH=1 on_machines 01 --keep-going teams $1 9 flush; unset SENNIT_MAY_START_FRESH
        control $sennit checkpoint verify disk1/a/team-1
        on_machines 02 --keep-going teams; has 0 'restored nothing'
      }
      control trial
      trial outlive_first_team
    )sh"},
    // The checkpoint `b` is first saved once the job has lost most of the disks that count for `a`.
    {.name = "untold_name_passes_for_new", .script = kWordless + R"sh(
      trial() {
        rm -rf m?
        run 0012 a:may_start_fresh b:may_start_fresh a:save a:flush $1 b:save b:flush; control has + 'b:flush gave 1'
        run 12 a:restore b:restore; has 2 'a:restore gave 1'; has 0 'b:restore gave 0'; has 2 'b:restore (gave 1|failed)'
      }
      control trial
      trial crash:12
    )sh"},
    {.name = "ordinary_jobs_need_no_word", .script = kWordless + R"sh(
      unset SENNIT_MAY_GROW SENNIT_MAY_SHRINK
      # Every rank fails once before it has saved anything.
      for size in 1 2; do
        SENNIT_MAY_START_FRESH=' Yes' logged must job 60 -n $size --restart 1 -- bash -c '
          ((SENNIT_JOB_RESTARTS)) || exit 1; exec $python $here/words.py '$size$size' a:restore a:save a:flush'
        has $size 'flush gave 1'
      done
      run 22 a:restore a:save a:flush crash:2; run 22 a:restore; has 2 'gave 2'
      for word in 0 no FALSE; do SENNIT_MAY_START_FRESH=$word run 3 a:restore; has 1 'failed.*START_FRESH=1'; done
      SENNIT_MAY_START_FRESH=maybe run 3 a:restore; has 0 gave; has + SENNIT_MAY_START_FRESH
      cp -r m2 m4; control mount --bind -o ro m4 m4
      run 44 a:restore a:flush; has 4 'gave 2'; must $sennit checkpoint verify m4
    )sh"},
    {.name = "majority_of_disks_needs_no_word", .script = kWordless + R"sh(
      run 012 a:may_start_fresh a:save a:flush
      run 134 a:restore a:save; has 3 'restore failed.*1 of the 3 disks.*needs 2'; has 3 'save failed'
      run 1234 a:restore a:save a:flush; has 4 'flush gave 2'
      for stale in 0 01 012; do run $stale a:restore; has ${#stale} 'failed.*SENNIT_MAY_LACK_DISKS=1'; done
      run 234 a:restore; has 3 'gave 2'
      run 14 a:may_lack_disks a:restore; has 2 'restore gave 2'
    )sh"},
    {.name = "recoveries_need_no_word", .script = kWordless + R"sh(
      run 012 a:may_start_fresh a:restore crash:2 a:restore a:save a:flush; has 5 'restore gave 0'; has 2 'flush gave 1'
      run 01 a:restore crash:1 a:restore a:save a:flush; has 1 'flush gave 2'
      run 0 a:restore; has 1 'gave 2'
      run 1 a:restore; has 1 failed
    )sh"},
    // Disk 0 has sat out the second version, which the others wrote.
    {.name = "sample_with_rolls_is_restored", .script = kWordless + R"sh(
      cp -r $here/../samples/format-4/* .
      run 0 a:restore; has 1 'failed.*1 of the 3 disks'
      run 01 a:restore; has 2 'failed.*later version than 2'
      run 23 a:restore a:save a:flush; has 2 'restore gave 2'; has 2 'flush gave 3'
      rm -r m?/checkpoint-a; run 23 b:may_start_fresh b:restore a:restore; has 2 'though one was saved there'
    )sh"},
    // Disks 2, 3 and 4 would let a later job take version 1 for the latest.
    {.name = "minority_makes_nothing_durable", .script = kWordless + R"sh(
      run 0001234 a:may_start_fresh a:save a:flush crash:234 a:restore a:save a:flush
      has 11 'save gave'
      has 4 'flush failed.*2 of the 5 disks.*needs 3.*SENNIT_MAY_LACK_DISKS=1'
      rm -r m?
      SENNIT_MAY_LACK_DISKS=1 run 0001234 a:may_start_fresh a:save a:flush crash:234 a:restore a:save a:flush
      has 0 'flush failed'
    )sh"},
};
