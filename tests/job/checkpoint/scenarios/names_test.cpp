// A job tells a checkpoint that is lost from one that was never saved, by its name.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    {.name = "first_saves_share_mark", .script = R"sh(
      logged job 40 -n 2 --restart 1 -- $python $here/first_saves.py
      has 2 'restore raised: the checkpoint "1" is lost'
    )sh"},
    {.name = "lone_rank_hides_lost_checkpoint", .cases = {"2 plain", "1 plain", "1 survive"}, .script = R"sh(
      logged job 40 -n $1 --restart 1 -- $python $here/lone_rank.py $2
      has $1 'restore raised DataLost'
    )sh"},
    {.name = "lost_checkpoint_taken_for_new", .cases = {"recover", "refresh"}, .script = R"sh(
      logged job 40 -n 2 --restart 3 -- $python $here/turnover.py $1 this
      has 2 'restore raised'
    )sh"},
    {.name = "new_checkpoint_taken_for_lost", .script = R"sh(
      logged job 40 -n 2 --restart 2 -- $python $here/after_a_loss.py
      has 2 'restore returned False'
    )sh"},
    {.name = "shared_mark_calls_checkpoint_lost", .script = R"sh(
      SENNIT_LOG=off logged job 60 -n 2 --restart 1 -- $python $here/many.py
      has 2 'restore returned False'
    )sh"},
    {.name = "unused_checkpoint_lost_without_founders", .script = R"sh(
      trial() { logged job 40 -n 2 --restart 3 -- $python "$here/$1" "${@:2}"; has 2 'restore returned False'; }
      each trial late.py "turnover.py "{recover,refresh}" "{nothing,other,closed}
    )sh"},
    {.name = "unused_checkpoint_reported_lost", .script = R"sh(
      logged job 40 -n 4 --restart 1 -- late_checkpoint
      has 4 'restore returned false'
    )sh"},
    {.name = "ambiguous_names_are_refused", .script = R"sh(
      logged job 40 -n 2 -- $python $here/refusals.py
      has 2 '^ok'
    )sh"},
};
