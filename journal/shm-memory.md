# Shared memory on a dense machine

After an all-to-all, 192 ranks shared 562 MB. That is 15 KiB for each direction of each pair: a ring is walked from end to end however
little is in it, and a page that has been touched stays. Larger blocks also touched up to 2 MiB of each bounce pool. The aim was 1 MB a rank.

## Options

| | |
|---|---|
| One queue for each receiver | A writer that is killed between claiming a slot and filling it blocks all others. Not built. |
| Small rings only | A stream could have 27 messages under way in place of 165. Not built. |
| Large rings for the first few busy peers, like Open MPI's fast boxes | After one all-to-all the wrong peers would have them for good. Not built. |
| Large rings lent from the sender's pool | A paused reader would keep one, and a mistake would show one session another's frames. Not built. |
| **A small ring, and a large one of the session's own whose pages are given back** | Chosen. No memory ever changes its session, and no writer waits where it did not before. |

The pool cannot be given back, since the seal that makes it read-only for peers also forbids holes. So an endpoint with more sessions
than blocks lends only 16 of the 64. That is what is left of 1 MB at 192 ranks. The gap of 250 ms between two steps of shrinking is a guess,
and was not swept. A program whose bursts are just over half a second apart pays for fresh pages each time, which was not measured.

## Memory

`sennit run -n 192 dense-machine --bytes B --rounds R` on 32 cores, in MB a rank. Runs agreed within 0.02, both at once and a second later.

| | before | after |
|---|---|---|
| 1 KB, 30 rounds | 3.01 | 0.48 |
| 8 KB, 30 rounds | 2.17 | 0.55 |
| 32 KB, 10 rounds | 0.81 | 0.42 |

The rings give nearly all of the first row, in which the pool can touch little. The pool's limit was not measured by itself.

**It is not linear yet.** A pair still costs one page, which is 0.39 MB a rank at 192, and 1 MB at about 490. With the pool, the most at
rest is 0.93 MB at 192. During a burst every large ring may be in use, as before. An endpoint with up to 32 sessions keeps its rings.
A job's collectives have an endpoint of their own, so a program that makes all-to-alls on both pays twice.

## Speed

Between two pinned processes, which use the large ring, nothing changed. These are medians and ranges of 15 alternating runs of `pair-sweep`, in µs, without link-time optimisation.

| | before | after |
|---|---|---|
| ping-pong of 8 B | 0.42 (0.35 to 0.70) | 0.37 (0.33 to 0.67) |
| stream of 8 B | 0.164 (0.13 to 0.24) | 0.160 (0.12 to 0.25) |
| stream of 4 KB | 0.63 (0.57 to 0.71) | 0.61 (0.55 to 0.71) |

**A wrong guess** was that a session without a block loses little by using its ring. It does, but it first looked at every holder's
reader, for every frame. With 16 blocks and 26 neighbours that became the usual case. Now it looks at none if the ring can take what
it has, and otherwise at one. `sennit run -n 68 dense-machine --active 27`, on four cores, in ms a round:

| | before | 16 blocks | and one look |
|---|---|---|---|
| 1 KB | 1.39, 1.19, 1.33 | 1.60, 1.79, 1.70 | 1.16, 1.41, 1.10 |
| 8 KB | 2.27, 3.20, 2.32 | 2.35, 2.92, 2.54 | 2.30, 3.27, 2.18 |
| 64 KB | 6.8, 7.4, 7.8 | 6.5, 7.2, 7.3 | 8.4, 6.1, 8.9 |

On 32 cores whose host was overloaded, the first two columns at 1 KB were 0.12 to 1.7 ms and 0.33 to 3.7 ms. The third has yet to be
measured with a core for each rank.
