# `--join` gets no answer at the root machine's other address

**Found by** an independent test of the fixes to a86206d6, made by a model. With `--root h0:7000`, a replacement that named a second address of h0 got no answer in 30 s.

**Cause.** The [attempt to listen at further addresses](join_misses_hosts_other_address.md) left that machine out, so as not to take another job's root. It has been undone, so this is now a case of the older bug.

**Test.** The case `second` of `join_misses_hosts_other_address` is an expected failure.
