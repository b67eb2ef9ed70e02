# Lanes: a trial, which is not in the library

**The problem.** One core [sends no faster than about 3.5 GB/s](bursts.md), and a rank that moves large arrays often has cores to spare.

## The design

Lanes fork and join within one call of the transport, so reliability stays on one thread, and no lane touches a buffer after that call has returned. A turn is one record of up to 1 MiB.

- **Sending.** The caller and the workers claim that record's bursts from one counter. Each builds its [train](bursts.md) and sends it from a socket of its own. A lane has its own timestamp,
  so loss detection treats lanes as it treats [several adapters](adapters.md). The caller records who sent what after the join.
- **Receiving.** Once a record's head has been read, the place of each of its bytes is known. All threads read the one socket, verify trains and copy them to their place. The first arrival that is anything else
  ends the round. The caller then tells the session of the placed trains, in order of offset.
- A worker joins a round only if it gets a core while that lasts. It spins for 200 µs between rounds, and then sleeps.

## What the trial gave

The trial is 4680e649, where the variable `LANES` turns it on. These are milliseconds for a GB at 16 MiB on `clean`, from the same runs as [the figures for one core](bursts.md#the-aim-of-tcps-speed-was-missed), with every byte checked.

| threads on each side | send | read | write |
|---|---|---|---|
| 1 | 419 (355-550) | 351 (299-535) | 333 (295-517) |
| 2 | 286 (271-313) | 307 (230-337) | 251 (183-298) |
| 4 | 195 (188-199) | 201 (194-221) | 177 (151-194) |
| speed of 4 against the best rival | 1.4 | 1.5 | 2.0 |

The aim was 2.5. At first two lanes gained sends little, because the general path read eight bursts at a record's start and left the lanes only half of it. It now reads one. A single run on `lossy` went from 1,341 to 1,126.

## What it lacks

- It places bytes before it has judged the packet's age, which breaks P5. Lanes must be given the range of timestamps that they may accept.
- A worker that loses its core within a round holds up the caller, and any error. Nothing checks that cores are idle.
- It has no encryption, envelopes or `direct`, no fallback without offload, and no bound on the memory of replies. A full socket loses the burst.
- The simulator does not run it, and the thread sanitizer has not seen it. A simulated provider could run the lanes one after another, in seeded order.
