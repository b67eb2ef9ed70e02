# Sharing a queue with TCP

**The problem.** Each side should get a third of a shared link. [Sennit took most of a deep queue, and BBR starved it in a shallow one](pacing.md#sharing-a-link).

In these runs two hosts send to a third through netlab's port of 1 Gbit/s, on a loaded machine. The second flow starts a second after the first, and is measured from a second later.
Cells are Sennit's share in per cent, one figure for each run. The scripts are in 43f685d2, and the switches in 38f33003.

## A deep queue

A machine that is alone filled the queue for no gain, and a later flow needs many losses to catch up. Three designs were considered.

- A target for the delay [starves beside CUBIC](congestion.md).
- A limit of half the link's rate needs that rate, which a machine that comes second has never seen. It was not built.
- **A cut on trial** measures the share itself, and can only lower the window. [`StandingQueue`](../src/reliable/congestion/standing_queue.hpp) does that.

| queue of 2 MB | before | with the first version | now |
|---|---|---|---|
| before BBR | 92 | 56 | 57 |
| after BBR | 79 | 54 | 56 |
| before CUBIC | 83 | 56 | 55 |
| after CUBIC | 77 | 55 | **68** |
| after another job | | | 51 |

The 68 just misses the aim. Presumably the queue that CUBIC already holds is taken for part of the path, so the machine may add as much again before a trial.
With several other flows the machine's share is under a half, and nothing changes. A first version left the runs that met a short queue out of its count, and so cut deeper than it meant to.

On a second machine, both the old and the new version had 43 to 56% at every size of queue, in the one round of three in which that machine was quiet. Why neither fault showed there was not traced.

## A shallow queue

**This is still missed.** In a queue of 128 KB, BBR causes 7 to 10% of loss and ignores it.

| beside BBR | share |
|---|---|
| Sennit | 0 to 5 |
| CUBIC | 10, 16 |
| not kept: Sennit with windows that never go below 32 packets | 23, 35 |
| not kept: nor below 44 packets | 28, 34 |

So a third is hardly reached even by ignoring all loss. The 64 machines behind one trunk need windows of two packets, and a receiver cannot tell their loss from BBR's. A floor that applied only after lasting loss
would sustain itself in such a crowd. The slow growth of small windows holds a crowd's loss near 0.2%, so by the same arithmetic Sennit should also yield to several CUBIC flows that lose more. That was not measured.
