# What happened

As in [worker_takes_coordinators_failure](worker_takes_coordinators_failure.md), a thread that only flushes for others got success for a lost inject. It had been in a collective before.

**Cause.** A collective injects from the calling thread, on an endpoint of the library's own. The thread then counted as one that injects, for the program's endpoints too.

**Fix.** Injects on the library's own endpoints count apart.

**Test.** The scenario `collective_hides_loss_from_flusher`.

**Cost.** None. A thread that injects on one of the program's endpoints still counts so on all of them, as `flush` says.
