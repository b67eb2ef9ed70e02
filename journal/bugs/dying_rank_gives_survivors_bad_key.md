# A rank that left `main` gave the readers of its region `bad_key`

**How it showed.** One rank of a surviving job returned 1, threw, or called `exit` with a region on its stack. A healthy rank whose read arrived just then got `bad_key`, which is no `PeerFailed`, and exited. That could go on from rank to rank, and lost the checkpoint in half of the runs.
**Found by** a tester of what operators use.

**Cause.** A region is made after the job, and so destroyed before it. In between, the epoch is not yet revoked, and the key is unknown.

**Fix.** In such a job the domain remembers the keys that it has closed since the epoch began and since it last opened a region, as a rank that is leaving never does. It refuses those as `revoked`. Any other key is still `bad_key`.

**Rejected.** Revoking the epoch when a region is destroyed in unwinding misses `return`. Holding the refusal back for a while only moves the limit, since destructors can take any time.

**Test.** The scenario `dying_rank_gives_survivors_bad_key`.

**Cost.** A program that uses a key after its live owner has closed it makes one needless recovery before it gets `bad_key`. If it does so anew in every epoch, it recovers for ever. Eight bytes for each region.

**An unsteady test.** One trial once ran out of its 40 s, with 3 s of processor time in the whole test. Its ranks make 8,000 reads in turn, and a waiter that offers its core to a busy program loses it for a time slice.
On three cores a trial took 1 s alone, 26 s beside three busy loops, and over 45 s beside nine, with the crash and without it. The scenario had declared one core for its four spinning ranks, and now declares four. The waiting itself was not changed.
