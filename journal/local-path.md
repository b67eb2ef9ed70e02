# The lean local path

**The problem.** An independent study of 9eaccee6, made by a model, found that a small message within a machine took our core about 2,500 instructions,
where a lean engine without probes, budgets, sleeping or liveness took 400. Against Open MPI 5 with UCX 1.22 an 8-byte ping-pong had 0.4 of the speed between near cores
(55 ns for a cache line) and 0.8 between far ones (240 ns). In that engine an awaited exchange took 248 and 809 ns with a record for each delivery, and 178 and 591 with a count.
With 192 peers emulated, a flag byte added 112 ns to finding a message, our two-level bitmap 360, and a scan of all rings 321.

**The choice** is in [shm.md](../docs/internals/shm.md#sending) and [messaging.md](../docs/internals/messaging.md#the-short-path). There is still one matching engine, and one kind of request.

## Each step

Instructions are for one message, its send and its receive, by callgrind, with link-time optimisation. Two endpoints of one thread play on a made-up clock, so nothing spins.
`bench/run instructions -c shm` gives nearly the same as the first column. Times are of two processes on a busy Zen 5 machine, as speeds against the row before in the same rounds.

| | ping-pong | stream | time of a ping-pong, near; far | what it is |
|---|---|---|---|---|
| before | 2,622 | 1,864 | | |
| 1. a count, with marks for exceptions | 2,411 | 1,770 | 1.37; 1.07 | Also: the message is written in place, its request is filled in afterwards, and the reader leaves the next line alone. |
| 2. a short path in the reader | 2,261 | 1,697 | not measured; 1.00 | One line, no draft, no copy of the header. |
| 3. successes go straight to the caller's array | 2,108 | 1,594 | 1.15 with 2; 1.08 | |
| 4. shortcuts for plain posts and matches | 1,856 | 1,357 | not measured; 1.03 | They serve the network's posts too. |

A payload of 1 KB gained 1.12 when its frame was no longer drafted, and 1.09 when the pool's next lines were claimed as the request arrived (far cores).
Reading a draft back needs the stores that made it to have left the store buffer, and they wait behind the payload's, whose lines are in the peer's cache. That was a whole transfer more.

## Why an inject keeps its request

A receiver without room forgets a message and asks for it again, so the sender must keep the bytes, the tag and an id until it knows. Lighter entries that became requests at the first
exception would have needed that conversion, which can run out of memory, before every fence, flush, close, inspection and record. The request is filled in after the message has left
and retired while the sender is idle, so it is off the critical path. In a stream it still costs about 300 instructions. Retiring it at once was no slower that we could measure.

## What failed

- **Compiling the general post again with constant options** saved nothing (379 against 378 instructions). The options' address escaped into cold calls, so g++ 12 folded no test. The shortcuts are written out.
- **`*completion = {}`** built the completion on the stack and copied it. Placement `new` stores it once.
- **Streams between far cores are bound by lines, not by instructions.** The reader's processor fetches ahead into the lines that the writer has just claimed, and a send has so many stores that no two misses overlap.
  Against 140 to 150 ns a message: no claims by the writer 225; claims of 8 or 16 lines in place of 4, 157 and 161; a reader that rests 0.4 or 1 µs when it has caught up, 136 to 148; a reader that prefetches 2 to 12 lines, 128 to 211.
- **Prefetching a pushed payload** before matching it took 1 KB from 943 to 1,030 ns.
- **1 KB in the ring** was as fast as through the pool, once both were written in place (811 and 827 ns), and would leave a stream only ten messages under way.
- **Spinning without `pause`** gained nothing between near cores, and lost up to 15% between far ones.
- **The first rule for trusting a reply** counted only replies that brought news. After one late reply the sender polled the count, so that no reply ever did again.

Two jobs of one binary differ by up to 15% for as long as they live, probably by where their pages lie. So small gains need several jobs for each contender.
