# A Fortran send of an expression with a request sent freed memory

**Found by.** An independent test of c69290e7, made by a model.

**How it showed.** All values of `2 * a` arrived wrong, and both sides succeeded.

**Cause.** The call kept the address of the compiler's temporary.

**Fix.** A send, write or accumulate with a request sends a copy, which `sennit_wait` frees.

**Test.** `Fortran.TheBytesThatTheCallerNamedAreMovedOrTheCallIsRefused`.

**Cost.** One copy of the data, in time and memory. It was not measured.
