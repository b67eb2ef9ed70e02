# In Fortran, an array of a derived type is refused where it is used after the call

**Found by** a model that tested 70c993dd.

**How it shows.** `sennit_checkpoint_add`, `sennit_register` and a receive with a request give `invalid_argument` for `type(cell) :: a(4)`.

**Cause.** Since 7ab8704f these calls take a `class(*)` of assumed rank, and compare the distance between elements with their size. For a derived type, gfortran 12.2 leaves that distance unset, as its tree dump shows. So the stack's old contents decide, and could also let a pointer to a component of a derived type through.

**Fix.** Each rank of array has a specific procedure, to which gfortran does pass the distance. They are written in C++, which reads the compiler's descriptor itself.

**Failed attempt.** Written in Fortran, those procedures lost the type, size and distance when they passed the array on. The first version in C++ took any length other than 0 for a text's. But a polymorphic scalar's is unset, and an empty text's is 0.

**Cost.** A caller's array of assumed rank matches none of them, and fails to compile.

**Test.** `Fortran.TheBytesThatTheCallerNamedAreMovedOrTheCallIsRefused`.
