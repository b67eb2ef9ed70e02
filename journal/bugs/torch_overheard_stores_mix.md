# Whoever overheard a shared `TCPStore` could mix two jobs

**Found by** [a reviewer](review-bindings.md). Two unnamed jobs with one key shared a store under different prefixes.

**Cause.** Only rank 0's mark told the prefixes apart, and whoever sees that can copy it. PyTorch does not show a `PrefixStore`'s prefix to Python.

**Fix.** The compiled back end reads the prefixes, and the ranks compare them through the job.

PyTorch 1.13 has no compiled back end. There a rank could learn its prefix only from the store, which is what cannot be trusted. So without that back end, a job whose program puts anything before its `TCPStore` needs `SENNIT_JOB_NAME`.
To demand a name of every job there, as an independent study of 9eaccee6 by a model proposed, would also have refused each unnamed job under torchrun. But a store that torch makes from `env://` or `tcp://` has the same prefixes in every job, so no prefix can be swapped.

**What is left.** With the compiled back end, a prefix that the program's own class of store adds is not seen. SECURITY.md says so.

**Tests.** The scenario of this name, and `torch_1_overheard_stores_mix`.
