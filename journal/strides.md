# Strided arrays

**The problem.** A halo's face had to be packed by hand, since a list has at most 16 pieces. The aim was to be no slower than that, from runs of 4 bytes to whole rows.

| option | |
|---|---|
| A record, or a piece of a list, for each run | Right for long runs, and kept for those of 4 KiB or more. A short run would cost far more in headers than in bytes. |
| Pack the whole array when it is posted | It is packing by hand, with an allocation. Kept for messages of up to 16 KiB, which then take the short path. |
| **Pack each record when the transport asks for it** | Chosen for the rest. The two sides work at the same time, and memory is two blocks for each endpoint. The transports already copy a payload that may change, for reads. |

For the remote side, a region could have been registered with strides, with no change to the wire. But a shot's aperture is another part of the image each time, so the initiator sends them.

In Python a strided receive lands in spare memory and is scattered when it is shown. The rules for giving a receive up compare buffers by their ranges, and the faces of one grid interleave.

## What went wrong

Shared memory offers a message more room if it can lend the payload for a single copy. A packed payload took that room, and its block was overwritten before the peer had read it.
The conformance suite's messages are too few for a session to try single copies. The benchmark, which checks every element, showed it at once, and a test of messaging now does.
