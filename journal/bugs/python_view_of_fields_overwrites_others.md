# A view of some fields of a structured array had its other fields overwritten

**Found by** an independent test of c69290e7, made by a model. It showed as the title says, with no error.

**Cause.** NumPy shows the fields that such a view leaves out as padding, and the library moves padding too.

**Fix.** `whole_records` refuses such a view in receives, reads, writes, the outputs of collectives and restores. It tells hidden fields from true padding by the array that owns the memory. So it misses a selection from records that are themselves a view of an array without fields.

**Test.** The scenario `python_view_of_fields_overwrites_others`.

**Cost.** One test for each call.

A model's test of that fix got past it with a `memoryview`, and with records that view an array without fields. Gaps now count as padding only if `align=True` has made them, or if the owner of the memory has the same ones.
