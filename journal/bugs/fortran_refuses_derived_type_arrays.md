# In Fortran, an array of a derived type is refused where it is used after the call

**Found by** a model that tested 70c993dd.

**How it shows.** `sennit_checkpoint_add`, `sennit_register` and a receive with a request give `invalid_argument` for `type(cell) :: a(4)`.

**Cause.** Since 7ab8704f these calls take a `class(*)` of assumed rank, and compare the distance between elements with their size. For a derived type, gfortran 12.2 leaves that distance unset, as its tree dump shows. So the stack's old contents decide, and could also let a pointer to a component of a derived type through.

**State.** It is open. To assume that the distance is the size would take `p => boxes%inner` for a plain array, and overwrite other components, since nothing else in the two descriptors differs.
We built a specific procedure for each rank. But gfortran makes a new descriptor when those pass the array on, without its type, size or distance, and calls that had worked were refused. Callers' arrays of assumed rank would also match none of them.

**Test.** The scenario of this name is expected to fail.
