# How Fortran's arrays reach the library

A call must move the bytes that its caller named, or refuse. Through `bind(c)`, gfortran 12.2 [moved the caller's array](bugs/fortran_component_moves_array.md). We printed the descriptors of about 55 kinds of argument for three kinds of dummy.

| argument | `bind(c)` | `type(*)` | `class(*)` |
|---|---|---|---|
| `cells%vx`, allocatable | moves the array | a right copy | the whole elements, which shows |
| a section of a pointer to a component | wrong start | a right copy | wrong start, which shows |
| `z%im` | moves the array | the compiler crashes | the whole elements, which shows |
| a literal, substring or `trim` | right | wrong length | wrong length, but `len` is right |

None is right throughout. Plain wrappers, our first guess, would have had requests fill a freed copy, and sent one byte of each literal. So data that is needed only during a call is `type(*)`, and
memory that is used later is `class(*)`, and is refused if its descriptor does not add up.

A `class(*)` of assumed rank [lacks the distance for a derived type](bugs/fortran_refuses_derived_type_arrays.md), so each rank has its own specific procedure.

A text's length was first taken from a hidden argument, [which was wrong for kind 4 and behind wrappers](bugs/fortran_text_loses_length.md). Scalar text now has specific procedures beside the one for `type(*)`.
The standard calls those ambiguous, so only gfortran gets them. It accepts the pair if the `type(*)` one has more required arguments that fit the handle's type, and takes the last that matches.
For that, three procedures take a rank or a part as `class(*)`. The conforming way, a procedure for each rank, would have shut out the programs' own `type(*)` wrappers.

Nothing tells an expression's temporary from a variable, and `intent(inout)` would refuse constants. So a request always sends a copy.
If the program's own procedure gets a copy of a component and posts a receive into it, the library sees a plain array, and cannot help.
