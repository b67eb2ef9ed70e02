# Designing the night

The night models a seismic lab's job, of which only the mix of traffic was given. Three demands shaped it: the same code must run over three
libraries and 8,000 times over in the simulator; nothing may cost a rank more as the job grows; and every byte must be
checked without the checking becoming the benchmark. [docs/night.md](../docs/night.md) has the result.

**A state machine, not a loop.** Blocking code would need a thread or a coroutine stack for each simulated rank. Instead a
rank posts requests and is fed completions. The unit tests run it over the most awkward legal library, with synchronous
sends and random order, at 1 to 8,000 ranks. It then ran over MPI, libfabric and Sennit with no change.

**Who sends me a note?** With destinations drawn independently, a receiver must replay all ranks' draws, or else the ranks
must agree on termination, which needs synchronous sends that the rivals would pay extra for. So each round shuffles the
senders by a permutation that can be inverted, and cuts the line into runs as long as each destination is popular.

**Plain Zipf swamps.** By arithmetic, the top rank of 8,000 would get 1 / H(8,000) of 40,000 notes: 4,200 in each step, more
bytes than its bulk, and a step's time would measure that one rank. Mandelbrot's form with q = ranks / 64 holds it to about
77, much as at 512 ranks, and keeps the long tail.

**The gather cannot stay 5%.** At 8,000 ranks that is 4 GB into one port every tenth step: 3 s at 10 Gbit/s, against 64 ms
for all else that a machine receives in those steps. An image has a size of its own, so it stops growing at 64 ranks. The
incast stays, as 7,999 messages of 4 KB at once.

**Checking.** Contents are an arithmetic progression of 64-bit words with a random start and odd stride: one vector add
for 32 bytes. On one core it fills 34 GB/s and checks 58 GB/s in cache, and 17 and 23 GB/s over 32 MB, so a step pays some
50 µs. It is no hash, and need not be: a stale, shifted or damaged word differs. A test flips one bit in each transfer of a
run in turn, tickets and sums included, and each is noticed.

**Computing comes first, and overlaps nothing.** Real stencils often compute their interior while halos fly. That would
reward Sennit's progress thread, which the rivals lack, so it was left out. Computing is measured in CPU time, or a job with
more ranks than cores would do less of it.

**Naming the dead.** Only ranks with something pending on a dead peer hear from the library. If they simply left, their
neighbours would blame them. So they flood the name over the grid first. The all-reduce's tree would be shorter, but the
dead rank cuts it in two.
