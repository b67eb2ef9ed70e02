// Arguments that gfortran describes only in part.
#include "scenario/scenario.hpp"

namespace sennit::test {

static const Scenarios kTable{
    {.name = "fortran_takes_array_from_intrinsic", .script = R"sh(
      . "$here/unclear.sh"
      each must "./unclear "{0,1,-1,140737488351232}
    )sh"},
    {.name = "fortran_link_needs_default_underscores", .script = R"sh(
      needs "a Fortran compiler" test -e "$build/fortran/sennit.mod"
      trial() { gfortran "$@" -I"$build/fortran" "$here/own_message.f90" -L"$build/lib" -Wl,-rpath,"$build/lib" -lsennit_fortran && ./a.out; }
      control trial
      each trial -fno-underscoring -fsecond-underscore
    )sh"},
    // Its program also passes arrays of assumed size, which must be refused whatever their lower bound.
    {.name = "fortran_takes_empty_row", .script = R"sh(
      needs "a Fortran compiler" test -e "$build/fortran/sennit.mod"
      control gfortran -I"$build/fortran" "$here/empty.f90" -L"$build/lib" -Wl,-rpath,"$build/lib" -lsennit_fortran
      control each ./a.out "row "{0,-2}
      must ./a.out row -1
    )sh"},
    {.name = "fortran_refuses_empty_section", .open = "It looks like an assumed-size array", .script = R"sh(
      needs "a Fortran compiler" test -e "$build/fortran/sennit.mod"
      control gfortran -I"$build/fortran" "$here/empty.f90" -L"$build/lib" -Wl,-rpath,"$build/lib" -lsennit_fortran
      control each ./a.out "column "{0,-2}
      must ./a.out column -1
    )sh"},
    {.name = "fortran_refuses_upper_bound", .open = "It looks like an assumed-size array", .script = R"sh(
      needs "a Fortran compiler" test -e "$build/fortran/sennit.mod"
      control gfortran -I"$build/fortran" "$here/assumed_rank.f90" -L"$build/lib" -Wl,-rpath,"$build/lib" -lsennit_fortran
      control each ./a.out 0 -2 "-1 selected"
      must ./a.out -1
    )sh"},
    {.name = "fortran_refuses_array_from_intrinsic",
     .open = "gfortran leaves the distance between the elements unset",
     .script = R"sh(
      . "$here/unclear.sh"
      must ./unclear 12
    )sh"},
    // A polymorphic scalar moves whole, and an array of text is refused. A limit: a procedure of the program's gets a
    // copy of a component, with no call of Sennit's.
    {.name = "fortran_hides_what_argument_is", .cases = {"copy", "polymorphic", "section", "deferred"}, .script = R"sh(
      . "$here/unclear.sh"
      must ./unclear $1
    )sh"},
};

}  // namespace sennit::test
