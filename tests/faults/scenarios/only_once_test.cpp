// What must be stored, or counted, only once.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    {.name = "four_byte_write_lands_twice", .cores = 3, .script = R"sh(
      attempt() (
        mkdir "$1" && cd "$1" || exit 2
        timeout 30 word_taker 0 "$2" &
        timeout 30 word_taker 1 "$2"
        status=$?
        wait
        exit $((status > 1 ? 2 : status))
      )
      attempt control 8 || { echo "the control failed"; exit 2; }
      attempt trial1 4 && attempt trial2 4 && attempt trial3 4
    )sh"},
    {.name = "lost_inject_blamed_on_successor", .script = R"sh(
      attempt() (
        mkdir "$1" && cd "$1" || exit 2
        (export SENNIT_PORT=21000; timeout 20 two_lives old; timeout 20 two_lives new) 2>/dev/null &
        timeout 20 two_lives caller "$2"
        status=$?
        wait
        exit $((status > 1 ? 2 : status))
      )
      attempt control 0 || { echo "the control failed"; exit 2; }
      attempt trial 1
    )sh"},
};
