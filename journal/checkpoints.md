# Checkpoints in memory

## The problem

A recovery restored communication and not data, so each surviving program copied its state to a buddy by hand. The hard parts are the same
for all of them: which version to go back to, where copies lie, and what a second failure does. [docs/checkpoints.md](../docs/checkpoints.md) describes the result.

## How the copies travel

These were weighed, and only the last was built.

| option | why not |
|---|---|
| Messages on the job's endpoint | A receive of the application's that ignores the tag would take them. |
| Remote reads on the job's endpoint | They would show in the application's counters, and every save would have to publish a key. |
| An endpoint of its own | More sockets and sessions, and a second way to learn that the epoch has ended. |
| `all_to_all` with mostly empty blocks | Above 256 ranks it forwards every block twice, and it needs one contiguous array. |
| **A new collective, `Group::exchange`** | About 40 lines. Failures, epochs, forks and progress in the background are those of any collective. |

## Which version is the last

A save can return on one rank and fail on the others, and that rank can then die. With one barrier the survivors cannot tell whether it had returned. With
two, a rank commits between them and returns after the second, so a save that has returned anywhere is committed everywhere. The rule is then only that
the highest committed version wins, and every rank still has that one. The second barrier is one of five small collectives in a save that takes 0.13 ms.

A checkpoint never falls back on an older version. That one has its copies on the same machines, and would be a silent loss of a save that had returned.

If replacements outlive everybody who knew of a save, "nothing was saved" would be a silent loss too. So each rank also votes on whether it knows the
job's history. The price is a needless `data_lost` in one case: all ranks make a new checkpoint after a recovery, and its very first call is interrupted.

A rank that was written off needs no rule. Its collectives fail, and only a new process can take its place.

## Saving as fast as sending

On `clean`, sending 100 MB takes about 49 ms of one core, and copying it with a checksum 14 ms more. So unless the two overlap, the ratio is 1.3 at best.
The figures are from `sennit bench checkpoint --sizes 100000000` on 8 cores, in several sessions, and each ratio is from one run.

| how the copy is cut | ratio at 4 x 1 | at 4 x 2 | `begin_save` at 4 x 1 |
|---|---|---|---|
| not at all: copy, and then send | 1.27 to 1.32 | | 15 ms |
| 32 equal slices (8b45012) | 1.25 to 1.61 | 1.36 to 1.60 | 62 to 71 ms |
| **slices that double from 1 MiB** | 1.02 to 1.40, mostly below 1.3 | 1.29 to 1.40 | 21 to 33 ms |
| the same, prefetched in stretches of 512 bytes | 1.13 to 1.17 | 1.52 to 1.77 | 45 to 49 ms |

Two guesses were wrong. Many small slices should have overlapped best, but the caller then stayed in `begin_save` for as long as a whole send takes, probably because each start
of a collective sends, or waits for the lock. And prefetching, which took a loop of copies and checksums from 13.7 to 11.6 ms on its own, made it slower in place.

**The target of 1.3 is missed, by up to 0.1, where no core is free** and the network is faster than the processor. The rank's own copy cannot be left out,
since the version would then die with the machine of its one other copy.

## What a restore tells everybody

Every rank gets the list of all intact copies, and computes the same plan. With ranks and sizes in the list it had 40 bytes a rank, and cost the busiest of 150 simulated
machines 852 packets. With one word for each copy, and sizes sent only along with the copies that move, it has 12 bytes and costs 332.

## What a save costs

These figures are from before version 0.5.

    sennit run -n 4 ... -- sennit bench checkpoint --sizes 100000000

| 100 MB a rank, on netlab with 8 cores | a send, in ms | a save, over the send | `begin_save`, in ms |
|---|---|---|---|
| `clean`, 2 hosts of 1 rank | 45 to 75 | 0.98 to 1.21 | 17 to 22 |
| `clean`, 4 hosts of 1 rank | 64 to 75 | 1.06 to 1.11; up to 1.40 in other runs | 25 to 29 |
| `clean`, 4 hosts of 2 ranks, so with no core to spare | 73 to 79 | 1.30 to 1.40 | 52 to 56 |
| `lossy`, 4 hosts of 1 rank | 129 to 155 | 1.01 to 1.06 | 27 to 28 |
| `shallow`, 4 hosts of 1 rank, one run | 837 | 1.01 | 70 |

The first two saves also pay for touching new memory, which took from 10 to 500 ms more. A save of 4 KB takes 0.13 ms.

Simulated, with 8,000 ranks of 1 KB on 1,000 machines that take 100 µs for a packet, a save takes 59 ms and the busiest machine sends and receives 580 packets.
A restore after the loss of a machine takes 282 ms and 2,562 packets, since every rank is told who holds what.

    sennit sim large-checkpoint --ranks 8000 --round-trip-us 1000 --tunnel-us 100 --queue 4M --socket 8M

## Tests

`sennit sim checkpoints` aims a fault at a step of a save or restore in each of the first few epochs. Its checker sees only what callers got back and which processes were lost.
It accepts `data_lost` only if more machines and more processes have failed than the copies allow.

| simulated seeds | violations | saves interrupted | of those, returned on another rank | restores returned | restores interrupted | corrupt copies | `data_lost` |
|---|---|---|---|---|---|---|---|
| 20,000 from 200001 | 0 | 89,119 | 1,557 | 50,086 | 37,287 | 4,676 | 12,410 |
| 1,000 from 1000000001, with hubs and detours | 0 | 4,728 | 81 | 2,706 | 2,633 | 272 | 689 |
| 100 from 500000001, of up to 140 ranks | 0 | 2,669 | 15 | 909 | 1,345 | 269 | 703 |

The counts are of ranks. The checker finds three planted bugs: a save without its second barrier, a restore that makes no new copies, and one that ignores checksums.

The night keeps only times and counts, since its data follows from the seed and the step. Its traffic is unchanged.

## The files

`src/job/checkpoint` uses only the collectives of a group of its own, which it splits off in each epoch. It has no thread, socket or tag.

| | |
|---|---|
| `copy` | A rank's buffers as one block with a checksum. |
| `placement` | Who keeps whose copies: ranks at equal distances round the job, on different machines. |
| `store` | The committed version and the candidate for the next, and the vote on which is the latest. |
| `ledger` | The names that the job has saved, which tell a lost checkpoint from a new one. |
| `save` | Sends the copies, commits after one barrier, and returns after a second. |
| `restore`, `repair_plan` | Finds the intact copies, and moves them to where they are needed. |
| `checkpoint` | Drives those in a real job. All the others do no I/O, so `sennit sim checkpoints` runs them as shipped. |
