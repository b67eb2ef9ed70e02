# A list's elements were changed on their way into an array

Found by a model that tested Python's collectives. Large integers were rounded, and masked values within a list were used.

**Cause.** Only the outermost object was checked, and NumPy finds one dtype for a list at any price.

**Fix.** `array_of` makes the arrays of all collectives, accumulates and atomics, and refuses a value whose elements it would change.

**Test.** The scenario of this name.
