// A peer that holds the key sends what the library never would. Calls may fail, but nothing crashes or grows.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    // An absurd size within an all_to_all. Now and then the call fails for another silence before it reads the size.
    {.name = "all_to_all_size_overflows", .script = R"sh(
      trial() { logged job 40 -n 3 --keep-going -- forged_bundle $1; has + ^refused; }
      control ip address add 127.0.0.2/8 dev lo
      each trial plausible absurd{,,,,}
    )sh"},

    // A peer with the key gives a rank a wrong result within `split`. That call may fail, but the rank must not crash.
    {.name = "split_crashes_on_wrong_colour", .cases = {"right returned", "wrong refused|returned"}, .script = R"sh(
      control ip address add 127.0.0.2/8 dev lo
      logged job 40 -n 5 --keep-going -- forged_colour $1; has + "^($2)"
    )sh"},

    // Absurd sizes in a save. If the first case fails, the hand-made save no longer fits the library's.
    {.name = "checkpoint_size_overflows_heap",
     .cases = {"honest saved", "own refused*", "largest refused*"},
     .script = R"sh(
      logged job 40 -n 2 --grace 0 -- forged_save $1
      has 0 "all_reduce of [0-9]* bytes"  # The opening must pass, or the lie is never told.
      is "$(grep -Em 1 '^(saved|refused|runaway)' $log)" "$2"
    )sh"},

    // A malformed failure notice, whose code is 0, must not make a collective succeed that has not run.
    {.name = "notice_code_is_trusted", .script = R"sh(
      control is "$(job 30 -n 2 -- forged_notice canceled)" 'canceled*'
      job 30 -n 2 -- forged_notice ok >$log; has 0 ^ok
    )sh"},

    // A peer with the key sends failure notices for made-up groups. What they make a rank keep must be bounded.
    {.name = "notices_grow_without_bound", .script = R"sh(
      must job 40 -n 2 -- many_notices one >$log; holds "$(largest <$log)" '<' 16
      read -r megabytes _ _ notices _ < <(job 45 -n 2 -- many_notices many)
      control holds "$notices" '>' 200000
      holds "$megabytes" '<' 32
    )sh"},

    // What a peer with the key can make the bootstrap server keep must be bounded.
    {.name = "bootstrap_answers_pile_up", .cases = {"reads 16", "deaf 64", "many 64", "absent 64"}, .script = R"sh(
      SENNIT_INTERFACE=lo must job 100 --name flood -n 1 -- many_requests $1 >$log
      holds "$(largest <$log)" '<' $2
      [[ $1 != reads ]] || has 1 ' 10000 requests$'
    )sh"},
    {.name = "unreceived_answers_stall_launcher", .open = "it takes no request for seconds", .script = R"sh(
      trial() { quiet_job 100 --name flood -n 1 -- request_after_many $1; }
      control trial 10
      must trial 400
    )sh"},
};
