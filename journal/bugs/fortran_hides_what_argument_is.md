# gfortran 12 describes some arguments only in part

**Found by** the model that fixed [the arrays of derived types](fortran_refuses_derived_type_arrays.md), among 70 forms of argument. Each was sent, and each variable also received with and without a request.

| argument | what gfortran passes | state |
|---|---|---|
| A section of a dummy pointer to a component | A wrong start, and a distance that exceeds the element's size. | It is refused. So is the whole pointer, which looks the same. |
| A polymorphic array of an extended type | The declared type's size, and such a distance. | It is refused. |
| An array that `a = reshape(...)` or `a = matmul(...)` has allocated, if it is used after the call | An unset distance. | It was nearly always refused. It is now taken unless the old contents of that word could be a larger element's size. `a(:)` always works. |
| A polymorphic scalar that is needed only during the call | The declared type's size. | Only that part was moved. It is fixed. A gather or a `section` is refused unless its elements have the declared size. See below. |
| A component or a vector subscript, given to the program's own procedure, which leaves a receive pending | A copy that is gone when that procedure returns. | [A limit](../limits.md#what-gfortran-hides): the descriptor is that of a plain array on the stack or the heap. |
| A section of an array of `character(len=:)` | The start of the whole array, to the program's own procedures too. | The descriptor is that of another valid section, so all arrays of text are refused. |

A vector subscript that is given straight to a receive fails to compile. Buffers without `asynchronous`, and a checkpoint's variables without `volatile`, gave right results up to `-Ofast -flto`.
The standard still demands those attributes, and no descriptor shows them.

**An attempt for polymorphic scalars.** In a small module, gfortran took a third specific procedure with a scalar `class(*)`, once the one for `type(*)` had two `class(*)` integers and the new one had one. It then saw the whole size.
But it also chose that procedure for every plain number, whose kind the checks of writes and gathers need, and `sennit_all_gather` has no integer to tell the two apart by. It was not built into the library.
In a second small module, a broadcast with the three procedures compiled once its root was `class(*)`, and arrays of known and of assumed rank still reached the one for `type(*)`. So a fix is possible for the calls that have an integer, but every plain scalar would take the new path. That has since been built, in `gfortran/scalar.inc`. A scalar needs its kind only in a gather or with a `section`, and those keep the old path.
A refusal is no shorter way: as `type(*)`, a polymorphic scalar has the same descriptor as one of its declared type.

**With a `section`** that was polymorphic too, the two declared types agreed, and only a part moved. A fourth procedure with two `class(*)` scalars was ambiguous with the one for `type(*)`, also with `job` as `class(*)`.
So a scalar section of a derived type must now fill an element of a plain `array`. All the bytes that the caller has named then move. A plain component such as `cells(3)%inner` looks like a polymorphic pointer, and is refused too.

**Arrays of text cannot be let in again.** `texts(2:2)` arrived as `texts(1)` through six kinds of dummy: assumed shape, rank and size, `contiguous`, `class(*)` and `bind(c)`. The caller computes the wrong address.

**Tests.** `Fortran.TheBytesThatTheCallerNamedAreMovedOrTheCallIsRefused` and `fortran_takes_array_from_intrinsic`. The scenario of this name. `fortran_refuses_array_from_intrinsic` is expected to fail.

gfortran also miscompiled that scenario's own array constructor, which had a `transfer` in it. Its case `deferred` would have failed with any library, and now assigns the element by itself.
