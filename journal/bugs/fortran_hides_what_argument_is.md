# gfortran 12 describes some arguments only in part

**Found by** the model that fixed [the arrays of derived types](fortran_refuses_derived_type_arrays.md), among 70 forms of argument. Each was sent, and each variable also received with and without a request.

| argument | what gfortran passes | state |
|---|---|---|
| A section of a dummy pointer to a component | A wrong start, and a distance that exceeds the element's size. | It is refused. So is the whole pointer, which looks the same. |
| A polymorphic array of an extended type | The declared type's size, and such a distance. | It is refused. |
| An array that `a = reshape(...)` or `a = matmul(...)` has allocated, if it is used after the call | An unset distance. | It was nearly always refused. It is now taken unless the old contents of that word could be a larger element's size. `a(:)` always works. |
| A polymorphic scalar that is needed only during the call | The declared type's size. | Open: only that part is moved. A specific procedure for it is ambiguous with the one for `type(*)`. |
| A component or a vector subscript, given to the program's own procedure, which leaves a receive pending | A copy that is gone when that procedure returns. | Open, and no fix is possible: the descriptor is that of a plain array on the stack or the heap. |
| A section of an array of `character(len=:)` | The start of the whole array, to the program's own procedures too. | Open, and no fix is possible: the descriptor is that of another valid section. |

A vector subscript that is given straight to a receive fails to compile. Buffers without `asynchronous`, and a checkpoint's variables without `volatile`, gave right results up to `-Ofast -flto`.
The standard still demands those attributes, and no descriptor shows them.

**Tests.** `Fortran.TheBytesThatTheCallerNamedAreMovedOrTheCallIsRefused` and `fortran_takes_array_from_intrinsic`. The scenario of this name and `fortran_refuses_array_from_intrinsic` are expected to fail.
