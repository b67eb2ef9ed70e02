# The simulator, and what it found

## Choices

- **Checkers judge from outside.** They read a ledger of posts and completions, and the processes' memory. A spy between
  the two layers would have made P4 and P5 easier to state, by saying which session an operation belongs to; but it would
  take the library's word for the very thing in question.
- **Many small runs.** A run has about 125 operations and 2,000 packets, and takes 5 ms. Each leaves out some kinds of
  operation and weather altogether, and posts most of its work just before a fault begins or ends.
- **Workers are processes**, so a crash or an endless loop is one more finding with a seed.
- **Bugs are planted in a copy of the source**, at build time. A stale one fails its test and not the build.
- **Memory is weighed by forking**, destroying one process in the child, and asking the allocator what that freed.
  Replacing `operator new` would have slowed every benchmark in the same program.
- **Threads by lookahead.** Hosts cannot affect each other within 12.5 µs, so groups of them run that long in parallel.
  A packet costs 3 to 8 µs to simulate, spread flat over cache misses in the library, the copies and the event heap
  (12%). Keeping only each link's first packet in the heap could not have won more than that, and was dropped.

## Bugs in the library

| seeds | checker | what happened | fix |
|---|---|---|---|
| 3768, 3903 | P4 | The answer to a hello was replayed seconds after its sender died. It opened the session and restarted the deadline: operations ended after 13.8 s. | An answer proves life as of the challenge (be5fdf2). |
| 4049 | no needless failure | With no room to reorder, behind a 20 KB queue, a sender's own repairs kept the queue full just when the oldest packet was repeated: for 8.5 s. | After three futile repairs the oldest goes alone (be5fdf2). |
| 13266, 23673 | no needless failure | A process restarted within a round trip. Both its lives were offered the same nonce; the peer opened with the old one, and the new life's first operations failed with `session_reset`. | A flag in the hello proves that the peer never held that session, and its streams carry on (f810801). |
| 61179, 62938, 70895, 79056 | P4 | A cut gave way to a path that drops only large packets. The deadline started afresh, and operations took up to 13.3 s. | The silence before counts, once probes are answered and data is not (f810801). |

A seed names a run only for one version of the code and the workload. These stay in the tests, but what guards against
their return is the number of seeds: the rarest showed once in 40,000.

## Mistakes in the checkers

Each of these accused the library wrongly in the first runs, and was corrected:

- The end of an injected message was guessed from session events, and a refusal by a closing peer has none. Injects now
  carry a counter, and are checked like any send.
- The bound for half-received wildcard receives was also applied to those that a *new* life had satisfied.
- One peek had to find a buried message, though it might still be on its way. The peek is now repeated, also behind fences.
- A claim was tied to the session at the time of posting its receive, not of the peek.
- `session_reset` was taken as the end of a dead life. It is the start of a new session with the same life, whose
  packets may have arrived just before it died.

Two more showed among 200,000 seeds, both in the bound for a path that drops only large packets. A write that waits
behind a fence has nothing to send, so its 10 s now start when the fence lifts. And if the peer falls silent for good
before the hole could be told from a pause, the silence's own bound applies (seed 44784: 10.08 s, of which 4.3 s were a
pause, followed by one answer and a crash).

### A second opinion on those changes

A later review made each check as strict again as the promise allows, and ran 200,000 seeds at
efa3085. Only 44784 failed. So no change had hidden a fault, but four had excused more than they needed to.

| change | verdict | the check now |
|---|---|---|
| A black hole's bound starts when fences lift. | Right: the deadline is for data that is free to go. Fenced writes had been exempt altogether. | Unchanged. |
| It gives way to any later lasting silence. | Too wide: it excused 6 s of hole and then a pause, the very pattern in which `sennit chaos` found a late error. Seed 44784 itself is innocent: the hole dropped its first packet after the crash, so the run is that of a harmless pause and then a death. | Gives way only if the pair was in touch for under 10 ms of the 10 s. |
| `session_reset` does not fence a dead life. | Right, but then nothing checked that the old *session* is fenced. | No message arrives from a session that its receiver has failed, whether its sender lives or not. |
| The wildcard bound holds only while the peer is dead. | Too wide: an error that came only with the restart, however late, went unchecked. | Waived only if the message is a later life's, or a later fault or closing may have failed the receive. |
| The peek for a buried message is repeated. | The message may well be on its way, but a peek that wrongly finds nothing would have passed at the next try. | The message gets 60 s to arrive, and then the first peek must find it. |
| Injects carry a counter; a claim belongs to its peek's session. | Right, and stricter than before. Injects without a counter are left to the other tests. | The buffer of an inject that never ended is checked again. |

## Working state for 100,000 peers

`sennit sim peers --peers 100000 --loss 1`, simulated: everyone sends to one process and it to them, in one instant.

| | receives name a peer | any source |
|---|---|---|
| every active peer has a link (b8ddd7e) | 153 MiB | |
| at most 8,192 wait for a grant; starting to send waits for a link | 141 MiB | 111 MiB |
| beyond 12,288 links, newcomers' packets are admitted at 20,000 a second | 92 MiB | 51.5 MiB |
| beyond 9,216 (e66bc8d) | 85.5 MiB; then see [busy-peers.md](busy-peers.md) | 47.8 MiB |

The first remedy did little, against expectation: an overloaded process lends a link to answer each packet, and answers
queue faster than they leave. Under overload something must be dropped. It cannot be everything, or links held by dead
peers would make the living look dead too. Waiters and senders have separate limits because two crowded processes would
otherwise each wait for the other.

## The cost of the night

`perf` on `sennit sim night --ranks 1000 --steps 3 --threads 4` put 15% in the scheduler's heap, which wrote its position
into every packet that it moved: a cache miss at each level. The rest is flat. Copies, checksums and the night's own
filling and checking take 17%, and the library most of what remains, a few percent to a function, because each of
thousands of processes is cold when its turn comes.

- Packets go into a `Calendar` of half-microsecond pages; the heap keeps processes and far-off packets. The order is the same.
- Shards meet at one barrier for each window, not two: exports are double-buffered.
- Ranks are set up on their shard's thread, and a packet's bytes are prefetched when it reaches the socket.
- Asking malloc for huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) changed nothing that could be told from noise.

With 1,000 ranks and 6 steps, side by side on a loaded machine, processor time fell from 32.6 to 30.2 s, with the same
virtual time and packet count. That is only 7%: what shortens the large run is cores. On 32 idle ones, 8,000
ranks and 50 steps took 199 s and 56 minutes of processor time, so the threads were busy 53% of the time; the rest is
presumably spent waiting at the barrier. A run with 8 threads was stopped unfinished after 135 s.
