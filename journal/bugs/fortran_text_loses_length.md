# In Fortran, a scalar text of kind 4, or one behind a `type(*)` argument, loses its length

**Found by** a model that tested 70c993dd.

**How it shows.** A broadcast of a `character(kind=4)` scalar succeeds and moves a quarter of it. One of a text that had passed through the program's own `type(*)` argument succeeded and moved nothing.

**Cause.** Since 7ab8704f, the size of a scalar text is taken from [its hidden length](../fortran-descriptors.md). That counts characters, and a `type(*)` argument passes none on.

**Fix.** Scalar text of each kind has [specific procedures](../fortran-descriptors.md), and the hidden lengths are no longer used. Empty text and `integer(1)` scalars work again too.

**Test.** `Fortran.TheBytesThatTheCallerNamedAreMovedOrTheCallIsRefused`.
