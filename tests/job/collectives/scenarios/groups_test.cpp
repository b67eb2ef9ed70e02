// Groups and their calls keep apart, however many have failed.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    // A wrong argument fails its call and the later ones, but no earlier one, however late a member makes the group.
    {.name = "early_notice_fails_earlier_calls",
     .cases = {"call", "group"},
     .script = "quiet_job 60 -n 2 -- late_for_mistake $1 >$log; has 2 right"},

    {.name = "missed_notices_fail_sound_groups", .open = "one notice stands for all groups", .script = R"sh(
      unit_test test_job_collectives '*ARankThatMissedManyFailuresKeepsItsSoundGroups'
    )sh"},

    // A rank that makes a group late must know the earliest of its failures, however many other groups have failed
    // since.
    {.name = "evicted_notice_hangs_late_maker", .cases = {"40", "100"}, .script = R"sh(
      is "$(quiet_job 60 -n 2 -- late_for_aborts $1)" 0
    )sh"},

    // Calls in groups that a member has aborted must fail, also if there are over 64 such groups and a short cut delays
    // the news.
    {.name = "forgotten_group_hangs_sender", .cases = {"60 cut", "80 whole", "80 cut"}, .script = R"sh(
      lab 2 clean
      SENNIT_INTERFACE=eth0 machines 2 7000 80 -n 6 -- aborting $1 &>>$log
      await 20 1 ready
      if [[ $2 == cut ]]; then sleep 0.3; netlab cut 0; sleep 2.5; netlab heal; fi
      wait
      has 1 '^0 pending'
    )sh"},

    // The calls before one that fails must finish, also if there are more of them than a tag can tell apart.
    {.name = "late_failure_refuses_earlier_call",
     .cases = {"200", "256", "300", "600"},
     .script = "must job 60 -n 3 -- queued $1 >$log; has 1 '^0$'"},

    // Ranks that make different calls all get invalid_argument, also if one of the calls is a split.
    {.name = "split_matches_all_gather",
     .cases = {"12", "8"},
     .script = "quiet_job 60 -n 3 -- differ $1 >$log; has 3 refused"},

    // However many groups have failed, a new one works.
    {.name = "stale_notices_fail_new_groups",
     .cases = {"keep", "abort"},
     .script = "quiet_job 140 -n 2 -- batches $1 >$log; has 1 '^80000$'"},

    // Subgroups with other members and other labels are different groups, also if one label is 0.
    {.name = "subgroup_labels_collide",
     .cases = {"1", "0"},
     .script = "quiet_job 60 -n 4 -- parts $1 >$log; has 4 'right 1'"},

    // Every rank gets the same bits from a reduction, also if all have set flush-to-zero or a rounding mode after
    // joining.
    {.name = "float_mode_splits_reduction",
     .cases = {"none", "flush", "upward"},
     .script = "SENNIT_INTERFACE=lo must job 50 -n 2 -- float_mode $1 >$log; has 1 'differed in 0 of 50'"},
};
