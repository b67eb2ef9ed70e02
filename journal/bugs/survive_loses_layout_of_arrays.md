# A failure gave arrays another layout, and split read-only views from their arrays

**Found by** a model that followed up an untraced report.

**How it showed.** A reversed, sliced, broadcast or permuted array that a round had made came back in C's order, so its sums had other last bits. A read-only view, as from `np.broadcast_to`, `np.diagonal` or `sliding_window_view`, came back as a copy, and no longer followed its array. Fortran's order was kept.

**Cause.** A commit held an array as plain data, which has only two orders, and replaced any array that it could not write to.

**Fix.** Format 5 holds the strides of such an array, and whether it is writable. A read-only array stays in place if it has the committed elements once the others have theirs.

**A first attempt** kept the strides exactly. Each column of a large table would then have taken that table's memory again. So each gap is narrowed to one element, which keeps the order and the blocks in which NumPy walks the array.

**Test.** The scenario of this name.
