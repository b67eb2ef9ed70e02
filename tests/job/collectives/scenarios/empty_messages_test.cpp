#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    {.name = "exchange_skips_empty_messages", .script = R"sh(
      trial() { logged job 40 -n 2 -- empty_exchange $1; has 2 "^$2"; }
      control trial 0 exchanged
      trial 3 refused
    )sh"},

    {.name = "exchange_overtakes_disagreement", .script = R"sh(
      lab 2
      machines 2 7000 60 -n 4 -- exchange_after_disagreement >>"$log" 2>&1
      wait "${launchers[@]}"
      has 4 ^refused
    )sh"},
};
