# The further ranks of a larger job restore nothing

**Found by** an independent reading of c69290e7's documents, made by a model. In a larger job, `restore` succeeds on the further ranks and leaves their buffers unchanged.

**Why it stayed at first.** The guide's recipe for growing relies on the first. Its added ranks pass buffers, never look at `part`, and keep their first values. A program that forgets those ranks makes exactly the same calls, so no rule can refuse one and not the other. Only Fortran can tell, by its optional argument, and does refuse.

| option | why not |
|---|---|
| Give the further ranks part 0. | The recipe would count that rank's work twice. |
| Make the result false there. | The ranks would take different branches, and those that start afresh may make collectives. |
| Refuse only a restore from disk. | The same recipe with a folder, run again with all its machines, makes that call. So does a job that has grown, and then lost its memory. |
| Refuse only if the rank has passed buffers. | The recipe passes them. In C++ and C nothing shows whether a caller reads `part`. |

In Python the further ranks get no values, so `restored["step"]` raises `KeyError`. Only a program that supplies a default goes on.

**Fix.** The two programs now make different calls. `restore` fails on every rank if a rank has no part, unless the caller gives `may_grow`, and if a part has no rank, unless it gives `may_shrink`. The second protects a smaller job
that never reads `inherited`. The check comes before any buffer is filled, and Fortran's own check is gone. [rolls.md](../rolls.md) has the other words.

**Tests.** `further_ranks_restore_nothing` tries both, from disk and from memory. Its twin is the recipe in [the guide](../../docs/growing.md#growing-and-leaving), which the tests of the documents run.
