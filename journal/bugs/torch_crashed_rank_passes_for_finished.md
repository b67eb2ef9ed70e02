# What happened

A torch rank died of an uncaught exception. A `recv` from any rank did not fail, and waited for its timeout, which is half an hour by default.

**Cause.** The rank's exit handler closed in order, and so it counted as finished. On 0.3 that was so only for a receive that was already waiting. The fixes for finished workers made it so for every receive.

**Fix.** A rank that exits by an exception delivers what its finished collectives owe, leaves no word, and aborts its endpoint. The others see a crash.

**Test.** The scenario `torch_crashed_rank_passes_for_finished`.

**Cost.** If it was the job's last process on its machine, a receive learns of it after the peer timeout, as of a rank that was killed, and no longer at once.

**What is left.** Python does not show its exit handlers the status of a `sys.exit`, so that counts as finishing, except in a process of `multiprocessing`'s. [That has since been fixed](torch_failed_exit_passes_for_finished.md).
