# A checkpoint gave an array in Fortran's order back in C's

**How it showed.** A program updated a field through `field.ravel("F")`. After one kill and a `restore` that was a copy and no view, and the field stood still.

**Found by** [a reviewer](review-python-values.md), who was given it as a lead.

**Cause.** Arrays travel in C's order, and nothing said which they had had.

**Fix.** The description says so, in checkpoints and in all plain data. The bytes stay in C's order, so `restore` can still fill a given array.

**Tests.** The scenario `python_checkpoint_loses_fortran_order`, and `test_an_array_keeps_the_order_of_c_or_of_fortran` in `tests/bindings/python/values.py`.

**Cost.** Such an array is copied once more when it is loaded. `all_gather` gives it in Fortran's order too, as a pickle does.

**Not changed.** An array with any other strides comes back in C's order, as from a pickle. `restore` refuses to fill an array in Fortran's order.
