# A hub's goals, measured for 0.5

**The problem.** [The last figures](full-segments.md) for the hub's goals were from three busy cores without LTO, and some were arithmetic. These are of 906b0fe5 with default settings, on six cores of a virtual Intel Xeon.
Times of real processes are with LTO. Simulations and memory are from a developer's build. The machine's other cores were busy, and compilers ran on these six in at least the last two series on `wire`. Nothing in the product was changed.

| goal | result | |
|---|---|---|
| A simulated gather of 65,535 takes at most 3 s and one packet for each sender, and 5 s at 1% loss. | At worst 2.85 s, 0.87 packets, and 4.94 s. | met |
| A root's processor time for a small sender is a quarter of 9eaccee6's. | 0.39 to 0.48. | **missed** |
| It reads at most 1.1 times the bytes sent. | 1.04 to 1.09 at 160 KB, up to 1.11 at 4 KB, and up to 1.49 at 488 bytes. | met for large messages |
| `plugin-gather` on crowded cores is as fast as over `tcp;ofi_rxm`. | Faster with 21 ranks on a core, level with 128, and 2.3 times slower with 256. | **missed at 256** |
| Stock buffers cost at most 10%. | The gather 0 to 4%, and the night 0 to 8%. On `wire` the night's series disagree. | not shown on `wire` |
| An ordinary rank needs at most 16 MiB. | 14.5 to 14.9 resident, and 20.3 to 20.7 while it plans a restore. | **missed in a restore** |
| A hub needs at most 64 MiB. | 60.6 in the simulator, without a job's lists. | not shown in a job |

## The simulated gather

This is [the usual command](named-gathers.md), with `--network-seed` 11, 12 and 13. No sender failed.

| | s | packets on the root's link for each sender |
|---|---|---|
| from any peer | 2.68, 2.66, 2.68 | 0.81 to 0.82 |
| named | 2.83, 2.83, 2.85 | 0.86 to 0.87 |
| 1% loss, from any peer | 4.61, 4.39, 4.12 | 0.99 to 1.00 |
| 1% loss, named | 4.38, 4.41, **4.94** | 1.10 to 1.15 |

The single runs of 4.14 and 4.17 s that were recorded before are near the best of these, so another seed may exceed 5 s.

## The root's processor

These are µs for each sender of 488 bytes, from three turns of `bench/run fan-in-cost`. Today's program was linked with each library, and one script started the ranks of both.
Under `sennit run`, the first row's new figures were 28.5, 28.1 and 31.2, and the second's 18.3, 22.4 and 20.4.

| senders | contact | 9eaccee6 | now | ratio in each turn |
|---|---|---|---|---|
| 256 | first | 65.8, 65.2, 77.6 | 28.4, 31.0, 33.5 | 0.43, 0.48, 0.43 |
| 256 | second | 47.0, 49.7, 52.9 | 21.7, 19.2, 21.2 | 0.46, 0.39, 0.40 |
| 512 | first | 58.5, 56.0, 66.4 | 25.3, 25.5, 28.1 | 0.43, 0.46, 0.42 |
| 512 | second | 43.4, 45.3, 52.0 | 19.3, 19.5, 23.6 | 0.44, 0.43, 0.45 |

We had expected quiet cores and LTO to turn the earlier 0.30 into a quarter. But the old library gained more, presumably because [its cost was wake-ups](fan-in.md#real-processes), which are dearer on a busy machine.
The root now takes in 0.55 to 0.67 packets for each sender, against 2.0. A profile of its core was swamped by the other ranks that spin there between rounds, so the remaining 20 µs were not traced.

A second gather is also slower by the clock: 65 to 70 µs for each of 256 senders, against 50 to 57. A first one takes 69 to 90, against 90 to 95.

## The bytes that the root reads

These are for each byte sent, from `hub-cost` with 256 senders. Each is one run of four rounds, but the new figure for 160 KB is of eight runs of eight rounds, on `clean` and `wire`.

| | 9eaccee6 | now |
|---|---|---|
| 160 KB | 1.65 to 1.71 | 1.04 to 1.09 |
| 4 KB: first round; later ones | 1.11; 1.07 to 1.08 | 1.11; 1.08 |
| 488 bytes: first round; later ones | 1.54; 1.22 to 1.24 | 1.49; 1.24 to 1.26 |

The count includes headers, tags and hellos, so a message of 488 bytes cannot reach 1.1 in this format.

## `plugin-gather`

These are each run's median step in seconds. Runs on one core ran side by side, on a core each, and the others in turn. No byte or ticket was wrong.
`tcp;ofi_rxm` has tuned TCP and buffers of 16 KB, which is faster here than the 128 KB that it has for the night.

| hosts x ranks | cores | network | | Sennit | `tcp;ofi_rxm` |
|---|---|---|---|---|---|
| 4 x 32 | 6 | `clean` | | 0.17, 0.20, 0.17 | 1.47, 2.00, 1.26 |
| 4 x 32 | 6 | `clean` | `--yield` | 0.13, 0.18, 0.22 | 0.35, 0.28, 0.15 |
| 4 x 32 | 6 | `clean` | `--yield`, 128 KB | 0.23, 0.28, 0.28 | 0.64, 0.56; the series' time limit cut a third run off |
| 16 x 8 | 1 | `lossy` | `--yield` | 2.76, 2.51, 2.27 | 1.98, 2.47, 3.12 |
| 32 x 8 | 1 | `lossy` | `--yield` | **10.0, 10.9, 11.8** | 4.4, 4.8, 4.7 |

The last row is [the starved root](starved-gather.md), and is no better than it was.

## Stock buffers

These are medians and ranges of runs in turn, with and without `libstock_buffers.so` preloaded. The nights are from `bench/run compare`. The gather is `hub-cost` with 256 senders of 160 KB, less its gap of 100 ms.

| | runs | large | stock | ratio |
|---|---|---|---|---|
| gather, `clean`, ms | 4 of 8 rounds | 90 (72 to 120) | 94 (77 to 167) | 1.04 |
| gather, `wire`, ms | 4 of 8 rounds | 110 (91 to 155) | 110 (84 to 162) | 1.00 |
| night, 4 x 1, `clean`, 500 steps, s | 9 | 0.694 (0.652 to 0.745) | 0.752 (0.714 to 0.796) | 1.08 |
| 4 x 2, `clean`, 500 steps | 9 | 1.97 (1.72 to 2.13) | 2.07 (1.84 to 2.34) | 1.05 |
| 4 x 12, `clean`, 50 steps | 5 | 2.25 (2.04 to 3.19) | 2.25 (2.17 to 3.31) | 1.00 |
| 4 x 1, `lossy`, 300 steps | 5 | 0.985 (0.939 to 1.00) | 1.04 (0.978 to 1.06) | 1.06 |
| 4 x 1, `wire`, 300 steps | 5 | 1.36 (1.07 to 1.45) | 1.67 (1.16 to 2.13) | **1.23** |
| the same | 11 | 1.19 (0.767 to 1.40) | 1.40 (0.811 to 2.23) | **1.18** |
| the same | 15 | 1.30 (0.752 to 2.51) | 1.25 (0.780 to 2.01) | 0.96 |
| the same | 13 | 0.809 (0.672 to 1.89) | 0.889 (0.712 to 1.49) | 1.10 |

On `wire` runs of one kind differ up to threefold, so those four series decide nothing. Their fastest runs differ by 4 to 8%.

## Memory

The scenario `rank_of_65536_takes_16_mib` weighs a rank that has joined and planned a restore, but has talked to nobody. In a variant, its server also opened an endpoint for every 64th or 16th rank, and the rank first sent each a message over UDP.
That touches nearly every chunk of the records that are kept for each peer, as a long night does. The figures are MiB of resident private memory, from three runs: with 64 bytes and 128 KiB to every 64th, and 128 KiB to every 16th.

| | without `survive` | with it |
|---|---|---|
| after joining | 10.6 | 8.7 |
| the most, if it then plans a restore, as in the scenario | 14.5 | 12.2 |
| after talking across the job | 14.5, 14.6, 14.9 | about 13, by arithmetic |
| the heap then, with buffers that were not yet touched | 16.0, 16.2, 16.4 | |
| the most, if it then plans a restore | **20.3, 20.4, 20.7** | about 18, by arithmetic |

A surviving rank cannot be weighed so, since it finds at once that its neighbours do not exist. A heap profile after talking shows where the memory is:

| | MiB |
|---|---|
| two address vectors, with their hash tables and incarnations | 4.3 |
| a session's record of 64 bytes for each peer | 4.0 |
| the address table, which only a job without `survive` keeps | 2.5 |
| the two endpoints' packet buffers | 2.3 |
| other records for each peer | 1.8 |
| the list of guests, and that of machines | 1.4 |

The list of guests repeats the address table, and could go. That would bring the heap under 16 MiB but leave a restore at 19, and it touches the detours of a job that is joining, so it was not done just before a release.

The simulated hub of [the flood of 65,536 senders](../docs/internals/scale.md#a-flood-of-unexpected-messages) keeps 46.8 MiB while the messages wait, and 60.6 at the most, in one run.
It has joined no job. A rank's second address vector, address table and lists would by arithmetic add 6 MiB, and so exceed 64.

Twice the variant's rank waited over 20 s for its table, while two LTO builds shared the six cores. That was not traced, and did not recur once the links had ended.
