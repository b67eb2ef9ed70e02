# A section of a pointer to a component sent another component

**Found by.** An independent test of c69290e7, made by a model.

**How it showed.** After `speeds => particles%speed`, a send of `speeds(2:4)` delivered the masses.

**Cause.** gfortran 12 finds the section's start by the component's size and not by the pointer's stride.

**Fix.** Programs call procedures written in Fortran, which get a right copy. Calls that use the memory later refuse a component. See [the design](../fortran-descriptors.md).

**Test.** `Fortran.TheBytesThatTheCallerNamedAreMovedOrTheCallIsRefused`.

**Cost.** A component is copied, and is no longer taken as the buffer of a request.
