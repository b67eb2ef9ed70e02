# Structs whose sizes differ by a multiple of 47 bytes passed for one type

**How it showed.** One rank broadcast 49 elements of 2 bytes, and the other took them as 2 elements of 49. Both calls succeeded, though ranks that differ in the type are promised an error.
**Found by** a tester of the core, from reading.

**Cause.** The signature of a call has room for 47 sizes of an opaque element, and kept only the remainder.

**Fix.** The quotient goes into the hash that stands for the call's size, as a type's identity does.

**Test.** `Groups.StructsOfAnyTwoSizesAreToldApart`.

**Cost.** For structs of 47 bytes or more, sizes are compared by a hash of 31 bits, and the text of a disagreement no longer gives the number of bytes.
