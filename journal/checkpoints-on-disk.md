# Checkpoints on disk

## The problem

A checkpoint in memory ends with its job, so a queue's time limit or a power cut lost the night. [The format's page](../docs/internals/checkpoint-format.md) describes the result.

## Choices

Only the last option of each question was built. The others were weighed.

| question | options | why the last |
|---|---|---|
| Is the folder shared? | The caller says; the ranks compare an id in the folder; **whoever makes a file first writes it.** | A wrong answer from the caller, or a cloned disk, would silently leave one copy. With `O_EXCL`, nobody needs to know. |
| Who drives the commit? | The next save's vote; **a thread with a group of its own.** | A program that saves hourly would learn two hours late that a version is durable. |
| What if saves outrun the disk? | They wait; those that find it busy are skipped; **the newest waiting one is written next.** | With skipping, the last version before a long pause would never be written. |
| What commits a version? | All parts exist; a manifest; **the folder's name, and a mark beside it.** | Without a commit, a lost part looks like an unfinished write, and the version before is silently restored. A single file can go missing. |
| What keeps two jobs apart? | `flock`; a claim at the restore; **a claim at the first save, if the job starts from the latest version.** | A paused process keeps a lock for ever, and a job that only reads should not stop the one that runs. |
| Who reads a part? | Each machine lists its files; **each rank opens its own by name, and only missing ones are searched for.** | Listing a shared folder costs the square of the job's size. |

The state `written` exists so that the remains of an interrupted write can be removed before the next. Without it, a keeper that was only paused could commit a folder that had lost files,
and a disk with room for just two versions would stay full after a power cut.

`sennit night --survive` has no option for a folder. It keeps only times and counts, outside `Checkpoint`, and a time that spans two jobs would mean nothing.

## What the simulator found

Three bugs, before the code was first committed. The first two are not among the first thousand seeds.

- **A written-off rank was told that a version was durable, while its job had gone back to an older one** (seed 8552). A survivor had voted before the keeper committed, so the vote ended among the written-off ranks alone. A barrier now follows it.
- **A written-off rank's late claim locked its own job out** (1288, 1299). All ranks now know the number before any makes the file.
- A job that had been overtaken was told "No such file or directory" (239).

Its checker at first demanded success for written-off ranks too, which no rule promises. Since then, 40,000 seeds have had no violation, with 492,148 unsynced changes lost and 883,073 restores from disk, counted by ranks.

## Real power cuts

`tests/job/checkpoint/power_cuts.py 200 5301` stops all ranks at a random instant, shuts their ext4 images down without flushing the journal, and kills them. The next job has another size and order.
All 200 restored the last version that was called durable, or in 58 cases a later one. Half used one disk, and half three. An unsynced file was lost in every round.
That drops the page cache but not a device's own, and ext4 keeps changes of names in order. So only the model tries the order of the syncs.

## Speed

`sennit bench checkpoint --folder`, on four cores of a busy virtual machine with ext4. Each figure is the speed of a save and its flush, over that of a plain write and `fsync` by every rank, from the medians of a run.

| bytes for each rank | 1 rank | 2 ranks | 4 ranks |
|---|---|---|---|
| 100 MB | 1.10, 1.13, 1.18 | 0.83, 0.91, 0.94 | 0.79, 0.82, 0.85 |
| 100 MB, with each copy verified after its write and not beside it | 0.93, 0.95, 1.02 | 0.84, 0.87, 0.93 | 0.76, 0.78, 0.87 |
| 1 MB | 0.51 to 0.62 | 0.39 to 0.48 | 0.52 to 0.62 |

Large parts are written past the page cache, which gives back some of the time that the save in memory takes. Small ones miss the aim of 0.8, since a commit is four syncs in a row where the plain write has one.

With two ranks and 1 MB, the plain write takes 2.2 ms, so the aim leaves 0.55 ms for all else. The save in memory takes that much by itself. The three further syncs take 0.65 ms, and the votes and the threads' turns 0.6 ms.
Writing such small parts past the page cache too gained nothing beyond the noise. In three alternating runs each with 1, 2 and 4 ranks it gave 0.41 to 0.56, against 0.42 to 0.55, and at 64 KiB it lost a tenth. It was left out.

## Scale

Simulated with 2,048 ranks of 1 KB on 256 machines, whose own disks take no time, a write takes 42 ms and 419 packets at the busiest machine, about as a save in memory does. It makes 72 calls to a disk of 8 ranks, at any size of job.
A new job in which every machine has another's disk restores in 232 ms.

    sennit sim large-checkpoint --ranks 2048 --on-disk --round-trip-us 1000 --tunnel-us 100 --queue 4M --socket 8M

Nothing was run with 65,536 ranks, or on a network file system. There a version would be 65,536 files in one folder. A rank's votes have a few words, except that a restore needs a byte for each part, and 8 for each rank if parts are missing.

## A bug that the fuzzer found

Letting a job be larger than its version made a restore count inherited parts in an array that had no room for the added ranks. The corpus of `checkpoints` showed it at once, but had not been run. No release had it.
