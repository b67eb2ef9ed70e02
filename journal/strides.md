# Strided arrays

**The problem.** A halo's face had to be packed by hand, since a list has at most 16 pieces. The aim was to be no slower than that, from runs of 4 bytes to whole rows.

| option | |
|---|---|
| A record, or a piece of a list, for each run | Right for long runs, and kept for those of 4 KiB or more. A short run would cost far more in headers than in bytes. |
| Pack the whole array when it is posted | It is packing by hand, with an allocation. Kept for messages of up to 16 KiB, which then take the short path. |
| **Pack each record when the transport asks for it** | Chosen for the rest. The two sides work at the same time, and memory is two blocks for each endpoint. The transports already copy a payload that may change, for reads. |

For the remote side, a region could have been registered with strides, with no change to the wire. But a shot's aperture is another part of the image each time, so the initiator sends them.

In Python a strided receive lands in spare memory and is scattered when it is shown. The rules for giving a receive up compare buffers by their ranges, and the faces of one grid interleave.

## Speed

These are speeds relative to packing by hand, by `sennit run -n 2 faces` on four cores of a busy machine, without whole-program optimisation. Each cell spans the medians for runs of 4 bytes to 8 KiB.

| face | 256 B | 8 KiB | 128 KiB | 4 MiB |
|---|---|---|---|---|
| shared memory, exchange | 0.94 to 0.97 | 1.03 to 1.09 | 1.18 to 1.38 | 1.50 to 1.87 |
| write | 0.86 | 1.02 to 1.11 | 1.06 to 1.37 | 1.60 to 1.85 |
| read | 0.85 to 0.87 | 0.67 to 0.83 | 1.03 to 1.28 | 1.53 to 1.99 |
| UDP on loopback, exchange | 0.98 to 1.07 | 0.92 to 1.06 | 0.82 to 1.18 | 1.16 to 1.43 |
| write | 0.94 to 0.98 | 0.94 to 0.98 | 1.02 to 1.18 | 1.16 to 1.43 |
| read | 0.96 to 0.98 | 0.97 to 1.05 | 0.89 to 1.05 | 1.27 to 1.49 |

A tiny read or write loses about 0.25 µs, and has a record more, for its strides. The read by hand never waits for the peer to have packed, which a real program would have to.
A profile of faces of 256 bytes is flat: the copy itself is the only function for strides with over 0.5% of the time. One record in place of two has not been tried.
Prefetching 16 runs ahead took an exchange of 4 MiB in runs of 4 bytes over UDP from 0.81 to 1.43. The sizes of the two blocks, and the 4 KiB from which a run moves in place, were chosen to fit the caches and were not swept.

## What went wrong

Shared memory offers a message more room if it can lend the payload for a single copy. A packed payload took that room, and its block was overwritten before the peer had read it.
The conformance suite's messages are too few for a session to try single copies. The benchmark, which checks every element, showed it at once, and a test of messaging now does.
