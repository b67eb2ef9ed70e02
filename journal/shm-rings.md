# Shared memory: rings and attention

All figures are from one shared virtual machine (Emerald Rapids) under other load, on two pinned cores between which a
cache line took 50 to 65 ns. Compare only within a table.

## Sizes

64 processes may have 4 MiB each. A ring for each direction of each pair, 20 KiB with its slack, takes 1.23 MiB of that, and
one outbox for all peers 2 MiB. One queue for each receiver would be smaller, but a writer killed between claiming a slot
and filling it wedges every other. The limits of 512 B for a payload in the ring and 448 B for a frame (18 small messages)
are guesses that were not swept.

## The fence that is not there

A reader that stops polling, and a writer that has just published, must not miss each other. The textbook cure is a fence
after each publication, which waits for the ring's line to cross between the cores: 60 to 300 ns for each message.
`membarrier` at the sleeper instead would interrupt every core of the job. So the writer looks without a fence, and looks
again behind one fence when it is next idle or about to sleep.

## Stores wait for lines, one at a time

The first version sent 4 KB messages at a third of UCX's rate, with 40% of the sender's time in `memcpy` and another
quarter in the instructions behind it. Each outbox line had last been read by the other core and had to be taken back. Two
bare processes, with 64 slots of 4 KB, two runs:

| sender | receiver | GB/s |
|---|---|---|
| `memcpy` | `memcpy` | 10.9, 9.8 |
| vector loop | vector loop | 10.8, 9.9 |
| `memcpy` | prefetching | 10.9, 9.8 |
| streaming stores | prefetching | 7.1, 6.7 |
| **`prefetchw` 1 KB ahead, past the end** | `memcpy` | 18.1, 16.2 |
| the same | prefetching | 20.2, 16.1 |

In the library (`sennit bench rate --hot --sizes 4096`) that, with the changes below, took 1.55 M/s to 2.26. Claiming 3 KB
ahead gave 2.23, and two kinds of prefetching in the reader 2.27 and 2.26: not kept. Between far cores we get only 0.97,
which no variant was measured against.

## A wrong guess: looking is cheap

Old payload can pass for a frame's first word. The writer at first (`2ecbf51`) read the next line to see whether it needed
clearing, on the theory that a line which only it writes stays in its cache. `RecordWriter::send` then had 6.6% of a
ping-pong's time. It also wrote headers field by field into the very line that the reader polls. Now it remembers which
lines held payload, drafts each frame in private, and copies it in one go (`6a69728`): 1.7%. With the shortcut in matching
that came at the same time, 8-byte latency went from 0.57 to 0.46 µs.

## Long batches take turns

With a window of 64 the sender posted 64 messages, then the receiver took them all, then the sender took the receipts: the
rate was the inverse of the *sum* of their costs. Now the sender publishes after 16 posts that said `more`, and the reader
returns after about 16 records, so that both work at once. Slices of 32 were no better (7.5 against 8.1 M/s).

## Receipts

Every message gets a receipt (P1), which the rivals do not send. If it leaves at once, the reply is a second line and a
second miss. So a lone receipt waits for the next post. If none comes, the progress thread sends it late, so an endpoint
makes this bet only after 256 receipts, and not for 256 more after losing it. That saves 0.14 µs between far cores, and nothing between near ones. The first
try, with the direct writes described above, was *slower* than no holding (0.57 against 0.51 µs).
