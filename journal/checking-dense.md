# Checking the mechanisms for dense machines

The machine link, the pacer, trains, small rings, shared slots, the job's tables and the progress thread's slack came within an hour of each other.
Somebody who wrote none of them read each change, and ran [the check](../docs/internals/chaos.md) on fresh seeds, with several trials at once on four cores.
`tcp`, ranges of ports and the plug-in for NCCL were tried too.

## New trials

No job had over 16 ranks, so none shared a table or gave a ring back.

| trial | what it is for |
|---|---|
| `dense`, `dense_shrink`, `dense_proofs` | Jobs of 108 and 144 ranks, which share tables. In the first, each rank writes to 35 neighbours. |
| `flurries` | Small collectives of one machine, whose ranks are stopped for an instant again and again. |
| `blocked_hub` | A port that is blocked while its machine's heartbeats go on. |
| `few_ports` | Proofs from the disk within a range of ports. |

`flurries` does not count how many calls met in the slots. On busy cores few do, so run it alone.

## Results

67 trials had 1,286 faults and 12 million operations. None lost data or gave a wrong answer. Twelve broke another promise, in the first three ways below.

- **Since fixed: accesses stand still at 30% loss.** In `lossy` with seed 389891, reads and writes of healthy pairs wait for over 5 s outside their faults, and then succeed.
  That broke promise 24 in 5 runs of 5 with the pacer, and in 1 of 4 before it. So the first guess, that the pacer is the cause, was too simple. [heavy-loss.md](heavy-loss.md) has the cause.
- **Open: a worker ended without a word.** It was in `workers` with seed 36477, at about the start of a pause. It recorded no fatal signal and printed nothing, so it may have been killed from outside. The lab now prints the status of such a worker.
- **Fixed: a minority waited for ever within a range of ports,** in 5 runs of 5 with 16 ports, and in 0 of 2 with 100. A replacement's socket had taken the dead monitor's port,
  so no witness could give its words. A machine that was launched again might also never hear of the job. After the fix, 34 faults on three fresh seeds were all survived.
- **Fixed: NCCL got `ncclSystemError` for a killed rank** whose exit was proved.

Of 612 endpoints that waited for one hub, four were blocked, narrowed, paused or killed. Just those four failed, within 10 s, and a block of 4.8 s failed none.
Two streams into one machine, behind a port of 400 Mbit/s, filled it again within 2 s of each pause, cut and spell of loss. With the pacer they shared it more evenly.

The simulator passed 2,900 fresh seeds of `faults` and 100 of `checkpoints` with the pacer, and 260 of `survival` before it.
The changes to the progress thread came last, and went through only four trials.
