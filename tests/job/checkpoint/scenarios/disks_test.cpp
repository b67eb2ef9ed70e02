// Checkpoints on the disks of spares and teams, and on a disk that stalls.
#include "scenario/scenario.hpp"

static constexpr const char* kCrashBesideStalledDisk = R"sh(
  control cc -shared -fPIC -include unistd.h -include sys/stat.h -o stall.so -x c - <<<'
    int fsync(int file) { mkdir("stalled", 0700); while (access("mended", F_OK)) usleep(10000); return fdatasync(file); }'
  logged job 40 -n 3 --keep-going -- env LD_PRELOAD=$tmp/stall.so $python $here/on_disks.py a 000 7 crash
  has 2 'restored 7'
  must $sennit checkpoint verify a
)sh";

static const sennit::test::Scenarios kTable{
    {.name = "stalled_disk_blocks_restore_from_memory", .script = kCrashBesideStalledDisk},
    {.name = "spares_disks_are_overlooked", .script = R"sh(
      control job 40 -n 1 -- $python $here/on_disks.py m@ 1 7 8 9
      logged job 40 -n 2 --start-with 1 --begin -- $python $here/on_disks.py m@ 01 grow 2 flush
      has + 'did not see at its start holds version 3'
      must test -s m1/checkpoint/version-3.*/part-0
    )sh"},
    {.name = "samples_with_and_without_teams_are_restored", .script = R"sh(
      cp -r $here/../samples/format-1-{teams,own-disks} .
      logged job 40 -n 2 -- $python $here/on_disks.py format-1-teams 00 teams
      has 2 'restored 9 in team [01]'
      logged job 40 -n 2 -- $python $here/on_disks.py format-1-own-disks/@ 10
      has 2 'restored 9 in team 0'
    )sh"},
    {.name = "spares_version_is_not_restored", .open = "A restore does not see the disks of spares", .script = R"sh(
      control job 40 -n 1 -- $python $here/on_disks.py m@ 1 9
      logged job 40 -n 2 --start-with 1 --begin -- $python $here/on_disks.py m@ 01 grow
      has 0 'restored nothing'
    )sh"},
    {.name = "teams_miss_their_disks", .open = "A restore does not see the disks of other teams", .script = R"sh(
      control job 40 -n 2 -- $python $here/on_disks.py m@ 01 teams 9 flush
      logged job 40 -n 2 -- $python $here/on_disks.py m@ 10 teams
      has 0 'restored nothing'
    )sh"},
    {.name = "new_teams_work_is_never_restored", .open = "A later job restores a dead team's version", .script = R"sh(
      job 40 -n 2 --restart 1 -- $python $here/on_disks.py a 00 teams 1 lose_team 9 flush
      control $sennit checkpoint verify a/team-2
      logged job 40 -n 2 -- $python $here/on_disks.py a 00 teams
      has 0 'restored 1 '
    )sh"},
    {.name = "saves_in_other_order_hang", .open = "Ranks that disagree about a later save hang", .script = R"sh(
      logged job 10 -n 2 -- $python $here/on_disks.py a 00 1 disagree
      holds $? '<' 124
    )sh"},
};
