# A forged array in Fortran's order took years to load

**How it showed.** A holder of the key forged 200 bytes, and `all_gather` never returned. They were an array of four elements, whose dtype had one byte and 2⁶⁰ parts that take no room.

**Found by** [a reviewer](review-python-values-2.md) of the fix that caused it. No release had it.

**Cause.** [To restore the order](python_checkpoint_loses_fortran_order.md), the loader had NumPy copy the array, which visits each part of each element.

**Fix.** The elements are copied as plain bytes.

**Test.** The scenario `python_forged_fortran_array_hangs`, which failed before the fix.

**Cost.** None. It is still one copy.
