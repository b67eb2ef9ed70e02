# Checking the release of 0.5

A language model that wrote none of the library ran [the check](../docs/internals/chaos.md) on fresh seeds, on four cores, and traced what it reported. No run lost data or gave a wrong answer.

## The runs

| commit | run | faults | operations | result |
|---|---|---|---|---|
| accb68d2 | 12 trials, seed 125117 | 335 | 2.6 million | [Late errors](late-errors.md) in `workers`. One planted error was missed. |
| bce97f8d | the load of `EveryPromiseHoldsUnderFaults`, eight times, with stalls of 2 to 3 s | 96 | | No violation. |
| 06f99ae1 | 13 trials, seed 796993 | 219 | 0.95 million | One false alarm, below. |
| 06f99ae1 | `mpi`, which now has all-to-alls, seeds 928878 and 928879 | 8 | 43,000 | No violation. |
| 8f36d629 | a load, seed 81299954, beside builds and trials | 1,000 | 7.0 million | **P4 was broken 51 times,** in three printed episodes. One of those, and a close of over 15 s, fell into stalls of up to 20 s. |
| 8684c647 | a load, seed 825522399, with no stall over 0.6 s | 1,000 | 9.4 million | **P4 was broken 29 times,** in four printed episodes of up to 13.3 s. One false alarm, below. |

Both loads had `--hosts 8 --per-host 3 --faults 1000 --gap 6 --rate 100 --largest 524288`. In three episodes of the second, the waiter was itself paused.
**The fourth is not traced:** a waiter's port was cut 1.1 s after a cut of 11 s of its peer's had healed, and its sends had no error for 11.9 s. Nor is one of the first load, where a process of 4 s of age was cut off, and had none for 11.0 s.

The simulator's plainest seeds run at 51 for each second of a core, with or without link-time optimization. About 237,000 fault seeds of seven families had two failures, both with hubs, and neither is traced.
Seed 1343020783 gave up a peer that had closed and restarted, and in 1343071085 a send outlasted a one-way cut of 12 s. Both fail on accb68d2, and pass on 8f36d629, where they are other runs.

## After the last fixes

A model that had written none of the code repeated the check on 64a06a84: 33 runs from seed 688984610 on, with 1,882 faults and 18.2 million operations. None lost data or gave a wrong answer, and all 143 planted errors were caught. The load of 1,000 faults had no violation. Three trials had some:

| trial | violation |
|---|---|
| `workers`, 688984613 | **P4, 32 times.** On saturated cores, three sessions with a blocked port failed only as the cut healed, after up to 11.1 s. |
| `teams`, 688984611 | The lab gave notice to a new replacement without listing it. That was the lab's fault, and is fixed. |
| `lane_workers`, 688984615 | A paused worker died of SIGHUP. The shell that had started the trial exited during that pause, and such an exit shows it at will. Each worker now has its own process group, and outlives that. |

A million simulator seeds from 830,000,000 on had six violations, and no lost data or wrong answer. Seed 830227640 looks like [the known late receive from any peer](bugs/unread_message_delays_error.md). In 830077701, 830540630 and 830562447 a peer was given up amid 15 to 30% loss and two pauses of under 5 s, 2 s apart. In 830938097 one was given up amid 30% loss, a one-way cut and a pause. In 830874176 a write waited for 12.3 s in a black hole that began with its target's pause. None is traced, and all but 830562447 fail on accb68d2 too.

**The trial `storm` then failed once in CI,** on the same code and seed 1, which has 1% loss. 117 accesses between healthy peers stood still, those printed for 7 to 16 s. Their data all went to the machine that uses `direct`, so its shared pacer is the first suspect.
The record was not kept, and the cause is not traced. Seven runs side by side did not show it, and nor did seven without the last four changes to congestion control, so nothing speaks for taking those back. [Two causes have since been found](standstills.md).

Version 0.5 is not released, because P4 is still missed and `survive` can still give other weights.

## What was found in the library

- **Two notices in a row lost a job's state.** The ranks of the second machine waited in `recover` for replacements of the first, and were killed with the only copy. A save before anybody leaves is now durable. The wait remains, and has an expected failure.
- **The late `peer_closed` is no bug.** It shows at will if a peer closes under load, and restarts, while the receiver computes. The peer's unfinished sends keep their places ahead of its adopted injects, and fail the receives that would have had them.
- **No fuzzer reached the lanes.** `fuzz-lanes` does, and found nothing in 100,000 inputs.

## What was found in the check

- A stall of the machine at the start of `storm` excused the planted failure without a cause. Such plants now lie before the trial.
- In `bundles`, a node was killed during a pause, and its successor answered before the pause would have ended. The judge called that a false success.
- A pause of 13 s, a minute after a failure, made that failure seem needless, because the waiter's close had joined all later troubles into one.
- By reading alone: the receive of a claimed message was taken for a new operation, and a peer counted as paused until its watching thread got a core.

## What a stalled machine can still do to it

- A worker notes only its main thread's waits for a core, and only those of 0.1 s or more. A starved progress thread excuses nothing.
- The judge expects a session to open within 3 s.
- Waits for a core stop the clock of P4. So the planted bug `reports-death-late` was missed once, on overloaded cores.
