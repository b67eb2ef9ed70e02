# In Fortran, a scalar text of kind 4, or one behind a `type(*)` argument, loses its length

**Found by** a model that tested 70c993dd.

**How it shows.** A broadcast of a `character(kind=4)` scalar succeeds and moves a quarter of it. One of a text that had passed through the program's own `type(*)` argument succeeded and moved nothing.

**Cause.** Since 7ab8704f, the size of a scalar text is taken from [its hidden length](../fortran-descriptors.md). That counts characters, and a `type(*)` argument passes none on.

**State.** It is open in part. A text with a size and no length is now refused. So is an empty substring, which gfortran 12.2 passes in the same way. Trusting the descriptor's size would move the whole text in its place.
A text of kind 4 and length 5 arrives just as the first 5 characters of a default text of length 20 do. To refuse it would refuse ordinary substrings.

**Test.** `Fortran.TheBytesThatTheCallerNamedAreMovedOrTheCallIsRefused` shows the refusal. Both cases of the scenario of this name are expected to fail.
