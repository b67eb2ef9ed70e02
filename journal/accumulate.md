# Accumulates of any size

**The problem.** An atomic on a vector stopped at 4 KiB, was copied at both ends, and took a locked instruction for each element. It had a fifth of a write's speed. A farm of shots also
needs each image added exactly once, although its sender may die in the middle, or be cut off and come back.

## What is atomic

| option | |
|---|---|
| Lift the limit of `atomic` | A locked instruction for each float is the whole gap, so this could not reach a write's speed. Dropping it would break `atomic`'s agreement with `std::atomic_ref`. Not built. |
| **A new call, with vector instructions under the domain's lock** | Chosen. It promises what MPI's accumulate does, and `atomic` keeps its own promise. |

## Exactly once

| option | |
|---|---|
| Keep the whole operand at the target, and apply it when all has come | It takes an image of memory for each sender and a second pass through it, and still needs a record of which shots are in. Not built. |
| **A tally in the target's memory, which counts the elements that are done** | Chosen. It costs a load and a store for each 16 KiB. Any rank can finish what another began, two at once do no harm, and it lies in the program's own memory, so a checkpoint holds it. |

With a tally alone, a shot whose two computations differed in rounding got some elements from each, and nobody was told (K130).

No target with bounded memory can finish such a shot from one computation. When the first sender dies, the rest of its values die with it, so a result from one computation would have to be the second's. The elements that are done would then have to be taken back, and a rounded sum, a minimum or a maximum cannot be.
So the target would have to keep, for each accumulate under way, all of its values or all that they replaced. That is the table's first row, and its size is the sender's choice.

## Telling two computations apart

To refuse the second accumulate leaves half of a shot in the image, which was first taken for a reason not to. But only the program knows whether that or a mixture is worse.
An independent study of 9eaccee6, made by a model, proposed a digest of the values, and an option that waives it. The question was where to keep it, since programs have given each tally exactly one word, and have those in checkpoints.

| option | |
|---|---|
| The word after the tally | The study's design. It would overwrite the next tally of an array, with no error. |
| The tally's upper bits, while it is part way | Old programs would run, but `tally < count` would then take an unfinished shot for a finished one. |
| A table in the target's library | No checkpoint would hold it, so it would be absent or stale after a restore. |
| **A second word that the caller names** | Chosen. Stored tallies keep their layout and meaning, and the library writes no word that it was not given. |

A tally with neither `digest` nor `values_may_differ` is refused at the call. To refuse it only when it is part way would let more programs run, and break them in their first failure.
A stored tally that is 0 or full works with a new digest word. One that is part way has no digest, so only `values_may_differ` finishes it.

The digest is ISA-L's CRC-64, taken before the domain's lock. A CRC is no defence against a peer that lies, which could write the image anyway. The scenario `tally_mixes_computations` and
`AccumulatesFinishOnlyWhatTheSameValuesBegan` test it. The farm and the night use no tallies of this kind.

These are the speeds with a digest, relative to `values_may_differ`, by `sennit run -n 2 faces --faces 0 --seconds 0.3`: the median of nine alternating turns, and the worst and best.
Each turn also zeroes the tally by a write. The machine was badly overloaded, with a load of 85 on 32 cores, and the build had no whole-program optimisation, so only the medians say much.

| | 4 KiB | 64 KiB | 1 MiB | 16 MiB | 256 MiB |
|---|---|---|---|---|---|
| shared memory | 0.91 (0.80 to 1.09) | 0.91 (0.72 to 1.44) | 0.84 (0.32 to 1.40) | 0.64 (0.50 to 0.80) | 0.92 (0.60 to 1.32) |
| UDP on loopback | 1.03 (0.77 to 1.22) | 0.95 (0.63 to 0.99) | 0.87 (0.58 to 5.84) | 1.01 (0.38 to 3.27) | 0.93 (0.62 to 1.60) |

The pass cannot overlap the transfer, since the target needs the digest before the first element.

## Speed

Over shared memory the values are combined straight from the bounce buffer. Over the network they pass through a block of 16 KiB, since the transport reports bytes only after it has
copied them. The kernels use 16-byte vectors, which every x86-64 and Arm has. Prefetching the values 1 KiB ahead took 64 KiB over shared memory from 0.72 of a write's speed (once 0.88) to 0.93.
The same code with AVX2 and blocks of 32 bytes had a fifth of a write's speed, and was dropped without a look at why.

These are speeds relative to a write, by `sennit run -n 2 faces` on four cores of a busy machine, without whole-program optimisation: the median of nine turns, and the worst.

| | 4 KiB | 64 KiB | 1 MiB | 16 MiB | 256 MiB |
|---|---|---|---|---|---|
| shared memory | 0.84, 0.69 | 0.93, 0.91 | 0.96, 0.85 | 1.04, 0.94 | 1.05, 0.99 |
| UDP on loopback | 0.96, 0.83 | 0.88, 0.85 | 0.96, 0.81 | 1.02, 0.91 | 1.01, 0.86 |

## Under MPI

The first guess was that the plug-in's limit of 4 KiB was to blame. It is not: Open MPI never gives a provider a long atomic. Version 4 sends messages, and was already level with UCX.
Version 5 locks the target, and then reads, adds and writes an eighth of `osc_rdma_buffer_size` at a time, each after the other. These are one or two runs of `bench/run mpi accumulate -s 2x1` on a busy machine, in ms:

| Open MPI 5 | 1 MiB | 16 MiB | 64 MiB |
|---|---|---|---|
| UCX | 2.0 to 2.5 | 18 to 25 | 111 to 141 |
| as it was | 16.8 | 184 | 649 |
| `osc_rdma_buffer_size` of 4 MiB | 3.1 to 3.6 | 32 to 41 | 119 to 123 |
| **one accumulate in place of a probe's write** | 1.0 to 1.4 | 17 | 36 to 45 |

The larger buffer still moves every byte twice. One run with 16 MiB failed, for a reason that was not found, so it is not set for the calls that the probe does not cover.
Asking Open MPI for `MPI_REPLACE` and turning its writes into accumulates would need no probe, but would overwrite a window in the caller's own process, where no write reaches the provider.

At a quieter time, these were the speeds against the faster of the two UCX builds, as medians of three runs. MPICH was not measured.

| | 4 KiB | 64 KiB | 1 MiB | 16 MiB | 64 MiB |
|---|---|---|---|---|---|
| Open MPI 5, two hosts | 1.41 | 1.27 | 2.07 | 2.05 | 3.54 |
| Open MPI 5, one host | 1.26 | 0.84 | 1.92 | 3.23 | 5.96 |
| Open MPI 4, two hosts | 4.57 | 2.46 | 1.78 | 1.26 | 1.28 |
| Open MPI 4, one host | 2.07 | 1.06 | 1.29 | 1.25 | 1.26 |
