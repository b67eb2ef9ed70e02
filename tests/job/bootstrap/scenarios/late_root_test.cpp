// A rank fails before it joins, while the root's launcher has yet to start. The root must not wait out its join, or
// each later job of a script does too.
#include "scenario/scenario.hpp"

static const std::string kTrial = R"sh(
  launch() {
    SENNIT_INTERFACE=127.0.0.1 job 50 -n 2 --nodes 2 --node-rank $1 --root 127.0.0.1:7000 -- "${@:2}"
  }
  # The root starts once the command has returned.
  trial() {
    logged launch 1 false &
    control await 30 1 'rank 1 exited'
    "$@"
    STAGE=A JOIN_SECONDS=100 launch 0 staged_rank gather 2>$tmp/root
    has 1 'rank 1 never arrived' $tmp/root
  }
)sh";

static const sennit::test::Scenarios kTable{
    {.name = "late_root_is_taken_for_gone", .script = kTrial + "trial sleep 0.3"},
    {.name = "very_late_root_waits_out_join",
     .open = "A root that starts after a failed rank's launcher has gone waits out its join",
     .script = kTrial + "trial wait"},
};
