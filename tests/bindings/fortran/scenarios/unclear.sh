# Builds unclear.f90, without optimization, so that an unset value is what the stack held.

needs "a Fortran compiler" test -e "$build/fortran/sennit.mod"
control gfortran -I"$build/fortran" "$here/unclear.f90" -o unclear -L"$build/lib" -Wl,-rpath,"$build/lib" -lsennit_fortran
control ./unclear plain
