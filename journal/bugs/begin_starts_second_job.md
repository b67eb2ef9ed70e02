# `--begin` on a fresh first machine started a second job of one name

**Found by** an independent test of c69290e7, made by a model. Both jobs finished, each with a rank 0.

**Cause.** A founder looked for the running job only if its machine had records of that, and the job called only at the old address.

**Fix.** A job without its first rank looks the root's name up twice a second, and calls there. Rank 0 waits 2 s for that call before it begins. No fix is possible behind a cut: to a machine without records, that looks just like a first start.

**Test.** The scenario `begin_starts_second_job`. Behind a cut it is [a limit](../limits.md).

**Cost.** A job with spares on several machines starts 2 s later.
