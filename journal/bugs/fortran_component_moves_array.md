# In Fortran, sending `cells%vx` moved the caller's array

**Found by.** An independent test of c69290e7, made by a model.

**How it showed.** The second of two sends of `cells%vx` delivered `vz`.

**Cause.** For a `bind(c)` procedure, gfortran 12 stores the component's address in the array's own descriptor.

**Fix.** Programs call procedures written in Fortran, which get a right copy. Calls that use the memory later refuse a component. See [the design](../fortran-descriptors.md).

**Test.** `Fortran.TheBytesThatTheCallerNamedAreMovedOrTheCallIsRefused`.

**Cost.** A component is copied, and is no longer taken as the buffer of a request.
