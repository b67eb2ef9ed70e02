# The lean local path

**The problem.** An independent study of 9eaccee6, made by a model, found that a small message within a machine took our core about 2,500 instructions,
where a lean engine without probes, budgets, sleeping or liveness took 400. Against Open MPI 5 with UCX 1.22 an 8-byte ping-pong had 0.4 of the speed between near cores
(55 ns for a cache line) and 0.8 between far ones (240 ns). In that engine an awaited exchange took 248 and 809 ns with a record for each delivery, and 178 and 591 with a count.
With 192 peers emulated, a flag byte added 112 ns to finding a message, our two-level bitmap 360, and a scan of all rings 321.

**The choice** is in [shm.md](../docs/internals/shm.md#sending) and [messaging.md](../docs/internals/messaging.md#the-short-path). There is still one matching engine, and one kind of request.

## The result

An idle AMD EPYC of family 25, with link-time optimisation and default settings. The study's program has all contenders take turns of milliseconds on two cores, and checks each message.
A cell is the speed against Open MPI 5 with today's UCX, before and then after, as the range of the medians of three runs. This was before step 5.

| | UCX, ns: near; far | near | far | the goal |
|---|---|---|---|---|
| natively, ping-pong of 8 B | 108-120; 345-352 | 0.40-0.43, **0.75-0.80** | 0.82-0.84, **0.98-1.01** | 1.0 |
| stream of 8 B | 66-70; 130-136 | 0.61-0.62, **0.81-0.84** | 0.90-0.92, **0.92-0.97** | 1.0 |
| ping-pong of 1 KB | 315-352; 789-839 | 0.72-0.76, **0.89-0.96** | 0.80-0.82, **1.07-1.09** | 1.3 |
| ping-pong of 4 KB | 664-690; 1,770-1,847 | 0.59-0.60, 0.84-0.93 | 1.20-1.25, 1.15-1.17 | |
| exchange of 8 B | 148-163; 378-393 | 0.28-0.29, 0.43-0.47 | 0.42-0.46, 0.35-0.39 | |
| through MPI, ping-pong of 8 B | | 0.26-0.29, **0.41-0.44** | 0.76-0.79, **0.91-0.97** | 0.65; 0.8 |
| stream of 8 B | | 0.29-0.30, 0.30-0.31 | 0.51-0.52, 0.52-0.55 | |
| exchange of 8 B | | 0.22-0.25, 0.32-0.34 | 0.46-0.47, 0.61-0.65 | |

So most goals are missed. The study's lean engine took 72 to 80 ns for the near ping-pong there, and 1.13 to 1.18 of UCX's speed for 1 KB between far cores. We take 146 ns.
About 1,100 of our instructions lie between a line's arrival and the reply's departure, in eight functions, of which none has over a fifth. Level with UCX needs about half of them.
Open MPI and the plug-in add 1,900 to a message, so the near goal through MPI needs a path beneath Open MPI's pml.

The night on one host of 24 ranks took 0.67 to 0.79 s for 500 steps, with a median of 0.72, against 0.68 to 0.78 and 0.76 before (nine runs each).
On a busy Zen 5 machine, messages of 8 to 256 KB had 0.93 to 1.03 of their earlier speed. An exchange among 192 ranks on 32 cores took 11.0 to 12.2 ms a round, against 9.6 to 11.3, in three runs each.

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
| 5. the next exchange's message waits for a poll | | | 1.0; 1.0 | An exchange of 8 bytes between far cores went from 910-1,280 ns to 770-900. It took 960-1,060 before step 1. |

The count had at first made that exchange slower. A rank that waited for its count found the peer's next message instead, before it could post a receive, and so made an exception of it.

A payload of 1 KB gained 1.12 when its frame was no longer drafted, and 1.09 when the pool's next lines were claimed as the request arrived (far cores).
Reading a draft back needs the stores that made it to have left the store buffer, and they wait behind the payload's, whose lines are in the peer's cache. That was a whole transfer more.
The claim is not made from 4 KB, where stores may bypass the cache. It is the suspect for the slower 4 KB above, but only Zen 5 was measured again, and showed no loss either way.

## Finding a message among 192 real ranks

`sennit run -n 192 finding-cost`, in ns from the sender's post to the completion, as the medians of three runs on the idle machine.

| | bitmap | flag bytes, and named peers are polled |
|---|---|---|
| any source, with cold caches | 3,518; 4,706; 5,238 | 4,058; 4,893; 5,600 |
| a named source, after 2 ms of silence | 939; 1,287; 1,393 | 581; 1,184; 1,398 |
| a session that is still polled | 348; 586; 1,481 | 320; 553; 645 |

**The study's gain of 250 ns does not show.** Between real processes, cold lines and pages cost microseconds, and the runs differ by more than that. On the busy machine a message from any source,
to warm caches, took 1.2 to 2.0 µs with the bitmap and 1.3 to 4.2 now, with 4 to 192 ranks alike. A likely cause is that a push makes its sender poll the session, and say so in a line that the receiver reads.
The bytes are kept because they need no atomic instruction, and because a flag no longer stands for every 4,096th peer of a job.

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
- **Claiming the reply's line before the message is matched**, and not after it, lost 5 to 20%.
- **Spinning without `pause`** gained nothing between near cores, and lost up to 15% between far ones.
- **The first rule for trusting a reply** counted only replies that brought news. After one late reply the sender polled the count, so that no reply ever did again.

Two jobs of one binary differ by up to 15% for as long as they live, probably by where their pages lie. So small gains need several jobs for each contender.

## A review by a model that did not write it

It read the changes as of e675577b line by line, and found no fault. Memory order on arm64, and the wrapping of the count, were only reasoned about.

- **`sennit chaos`:** 17 trials on fresh seeds, with 362 faults and 4.6 million operations, broke no promise. They were `crowd`, `closers`, `partings`, `exits`, `extras`, `sleepers`, `identities`, `tight`, `flood`,
  `spokes`, `python`, `plugin`, `mpi`, and the sealed `bundles`, `carriers`, `zombies` and `bindings`.
- **A program of three processes,** which was not kept, looked into the receiver's buffer at each success of a send or a flush. It mixed named and wildcard receives, cancels, truncation, fences, bursts of 600,
  budgets of 8 early messages, and up to three threads on one queue. All 11 million looks were right, through 108 kills and 3,300 stops. It caught a planted loss of marks at once.
- **Wake-ups:** none of 145,000 steps that waited without a timeout took over 150 ms. With the count's wake-up taken out, some took over 500.
- **192 ranks** exchanged messages of all with all, named and from any source, and exited without a flush. Every value was right.

Temporary counters showed how often each check takes the shortcuts:

| | sends | pushed | confirmed by the count | exceptions | plain matches | counts kept for later |
|---|---|---|---|---|---|---|
| a load of 2 hosts x 4 workers | about 1,500,000 | 67,033 | 58,448 | 8,575 | **0** | 0 |
| the trial `crowd` | 99,697 | 54,201 | 44,542 | 9,585 | 1,147 | 2 |
| the program of three, for 25 s | 3,589,596 | 1,615,355 | 890,687 | 723,444 | 359,306 | 3,249 |
| 192 ranks | 892,072 | 802,279 | 622,589 | 179,690 | 433,424 | 84,918 |

So `sennit chaos` checks the count well, but its loads never reach `Receives::succeed_plain`, and it hardly meets a count that is kept.
