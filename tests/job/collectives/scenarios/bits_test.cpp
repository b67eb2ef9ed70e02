// Reductions give equal bits for equal operands.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    {.name = "nan_bits_depend_on_length", .cases = {"2", "3"}, .script = R"sh(
      logged job 120 -n $1 -- equal_operands; all_right
    )sh"},
};
