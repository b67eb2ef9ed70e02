# Limits of PyTorch's scenarios measured the imports of torch

**Found by** two runs of the suite on loaded cores, in which `survive_old_reducer_kills_survivors` ran into its job's limit of 25 s.

**Cause.** On PyTorch 1.13, nothing had stalled: all three ranks had made every step when the limit came. The first ranks and the replacement import torch one after the other, and each import took 5 s where it needs 1.6 s of a core. On PyTorch 2.13, the build was new, and the job was compiling the back end. `.ci/run` does that beforehand. A tester's jobs that had seemed to stall were compiling it too, and were ended each time before they had.

**Fix.** The scenarios whose limits were nearest to their usual times use `paced`. It fails a job in which no rank commits or exits for 10 s, unless one is importing. The old limits had let a stall of 12 s or more pass on idle cores. The limit on the whole job now only ends one that hangs.

**Test.** With a pause of 11 s put into a round, `paced` fails the job.

`a_change_at_any_place_of_a_loop_is_exact` took up to 470 s of its 600 s on PyTorch 2.13. Each of its loops looks through all objects that are not frozen, and the first optimizer imported much of torch after the freezing. It is now made before.
