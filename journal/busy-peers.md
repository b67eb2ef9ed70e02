# Working state for 100,000 peers

`sennit sim peers --loss 1 --peers 100000` (simulated) took 85.6 MiB against a target of 48. Earlier steps are in
[simulator.md](simulator.md). To see where it went, the blocks that the weighed process frees were counted by size.

| MiB, at the peak | before | after |
|---|---|---|
| messaging links | 34.7 (131,072 of 264 B) | 0.5 open, about 2.5 folded |
| reliable links | 11.5 (16,939) | 7.5 (10,559) |
| the peers' records for good | 10.4 | 10.4 |
| early payloads | 6.0 | 6.0 |
| sends; receives and early headers | 5.6; 7.3 | 5.6; 6.8 |
| timer heaps | 3.0 | 1.8 |

Only 32,768 receives fit the queue, so two thirds of the messages come early, and nearly every peer has *something*
under way: a receive, a queued send, an early message or a hold.

| step | MiB |
|---|---|
| at first | 85.6 |
| links beyond 4,096 are folded | 50.6 |
| beyond 2,048; timer entries of 12 bytes, in heaps that grow by an eighth (reliable links grew by 32 B meanwhile) | 49.5 |
| a full queue of waiters also turns away senders that have sent unasked | **43.6** |

## Folding

A waiting peer's link is 33 words, of which a handful are not zero. `FoldedLink` keeps a mask and those. No mechanism knows:
`Links::find` unfolds, and `get` folds others in turn. The run above took the same virtual time to the microsecond.
Splitting the link into a small head and a lent rest was not built: by arithmetic it ends at 68 MiB, and it puts a
pointer into every hot path. A fifth of the fault runs fold every link that they can.

It has a price. Unfolding may need memory where finding a link never did. If there is none, the endpoint stops and its
operations end with `out_of_resources`, as when the reliability layer runs out; `abandon` needs no memory for this. And
`micro-messaging` takes up to 4 ns more for a lone message (133 to 137 ns), and 92.4 to 94.1 ns in a window of 64
(medians of three, alternating, on a loaded machine). `sennit bench rate --sizes 8 --spin` cannot tell the two apart: on
an idle machine, nine runs each gave 5.4 million a second (4.8 to 6.5) before, and 5.9 (5.0 to 9.2) after.

## The waiters

Lowering `most_waiters` (the limit on admission staying at 9,216 links) met the target, and spoiled the size that matters:

| `most_waiters` | 100,000 peers | `sim peers --loss 1` (8,000) | `sim incast --senders 8000 --size 64k` |
|---|---|---|---|
| 8,192 | 49.5 MiB | 70 ms | 97% |
| 4,096 | 47.1 MiB | 339 ms | 84% |
| 2,048 | 45.1 MiB | 338 ms | 67% |

The next guess, a smaller share for waiters only while links are far too many, saved 0.1 MiB and was reverted. A census
of the links then showed why: 11,952 were waiting, against a limit of 8,192. The limit applied only to senders that had
no share yet, and a first packet sent unasked gives them one. Now it applies to any that is neither queued nor owed a
granted byte. Below 8,192 waiters nothing changes.

Beyond that many senders, an incast of small messages is slow, before and after: 20,000 of 4 KB take 4.8 times the ideal.
