// Arguments that gfortran describes only in part.
#include "scenario/scenario.hpp"

namespace sennit::test {

static const Scenarios kTable{
    {.name = "fortran_text_loses_length",
     .cases = {"wide", "wrapped"},
     .open = "Both look like substrings of a default text",
     .script = R"sh(
      needs "a Fortran compiler" test -x "$build/tests/fortran_rank"
      control job 30 -n 2 -- "$build/tests/fortran_rank" expressions
      must job 30 -n 2 -- "$build/tests/fortran_rank" $1
    )sh"},
    {.name = "fortran_refuses_derived_type_arrays",
     .open = "gfortran leaves the distance between the elements unset",
     .script = R"sh(
      needs "a Fortran compiler" test -x "$build/tests/fortran_rank"
      control job 30 -n 2 -- "$build/tests/fortran_rank"
      must job 30 -n 2 -- "$build/tests/fortran_rank" derived
    )sh"},
};

}  // namespace sennit::test
