# Whoever overheard a shared `TCPStore` could mix two jobs

**Found by** [a reviewer](review-bindings.md). Two unnamed jobs with one key shared a store under different prefixes.

**Cause.** Only rank 0's mark told the prefixes apart, and whoever sees that can copy it. PyTorch does not show a `PrefixStore`'s prefix to Python.

**Fix.** The compiled back end reads the prefixes, and the ranks compare them through the job.

**What is left.** PyTorch 1.13 has no compiled back end. There a rank could learn its prefix only from the store, which is what cannot be trusted. Refusing every prefix would refuse each unnamed job under torchrun. A prefix that the program's own class of store adds is not seen either.

**Test.** The scenario of this name, and the expected failure `torch_1_overheard_stores_mix`.
