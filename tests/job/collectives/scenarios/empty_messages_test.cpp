#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    {.name = "exchange_skips_empty_messages", .script = R"sh(
      trial() { logged job 40 -n 2 -- empty_exchange $1; has 2 "^$2"; }
      control trial 0 exchanged
      trial 3 refused
    )sh"},
};
