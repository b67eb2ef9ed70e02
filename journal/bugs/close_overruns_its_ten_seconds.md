# What happened

`close` took more than the promised 10 s. `Trial.EveryPromiseHoldsBetweenAllBindings` and its twin with encryption each failed once on overloaded cores, with "took 10.4 s to close".

**Causes.** There were three.

1. A close that waits for a peer which is cut off lingers as long as it may, and that was 9.7 s. The last 0.3 s were too few for a process that has to wait for a core
   each time it wakes or joins a thread. In 1,000 faults on four overloaded cores, the call itself took 10.06 to 10.08 s three times, in C++, Python and libfabric.
2. The checker timed the call together with the worker's scan of its receive buffers, of 24 MB each. That took 75 ms on cores that were only busy, and the allowance for it was 200 ms.
3. `fi_close` first hands its injects over, and then began its 10 s anew. Beside one silent peer and one unmatched send it took 17 s. This was found by reading.

**Fix.** Closing waits for operations for 8.7 s as before, and for the answers to its FINs until 9.2 s. The time of a hand-over counts, unless that itself had to wait for 10 s or more, which a live receiver without room can cause.
At first that limit was 8.7 s, so that a hand-over of 9 s still made 18 s in all.
The checker times the library's call alone, against 10 s with no allowance. Only a pause of the whole process stops that clock, and no longer a wait for a core that was noted before the call.

**Tests.** `Closing.AHandOverToASilentPeerCountsTowardsItsTenSeconds` and the one after it; `P4-bounded` in every trial of `sennit chaos`, and its planted bug `closes-slowly`.

**Cost.** After a send that is never matched, the FINs have 0.5 s and not 1 s. A peer that is away for over 9.2 s, and not 9.7, misses our last acknowledgement. After a hand-over of 9.2 to 10 s, each FIN is sent once.
An inject that was handed over needs no FIN: it outlasts its session, however that ends.
