# Fortran moved nothing, or too little, of an assumed-size array

**Found by** the test for [empty sections](fortran_refuses_empty_section.md), which a model wrote. It shows at a86206d6.

**How it showed.** A send of a dummy `b(4, 3:*)` succeeded, where one of `b(4, *)` is refused.

**Cause.** gfortran 12 marks an assumed size by the upper bound -1, and works the extent out from the bounds. That gives the standard's -1 only for the lower bound 1. `b(0:*)` thus has no element, and `b(-2:*)` two.

**Fix.** The check of gfortran's own descriptor refuses the upper bound -1 with any other lower bound. Arrays of known size arrive with the lower bound 1.

**Cost.** An allocatable or pointer dummy of assumed rank keeps its bounds, and is refused if the last is -1. No fix is possible for that. The descriptors of such an `a(-4:-1)` and of a dummy `b(-4:*)` were printed at `-O0` and `-O2`, and all fields but the address are equal. To undo the refusal would again drop the second's data with no error.

**Tests.** `fortran_takes_empty_row`. `fortran_refuses_upper_bound` shows the cost, and is expected to fail.
