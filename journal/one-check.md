# One recorded check of the promises

## The problem

Version 0.4 had two checks of real processes. `tests/chaos` was C++ and ran in CI. `tests/promises` was driven from Python, compiled its own programs, and was run by hand.
Each had a command, a page, a list of promises, and code to start processes on hosts, kill, pause and cut them, and write the faults down. Each also had a rank of a surviving job, and a judge for it.

## Options

| option | cost |
|---|---|
| Put both in one folder, and change nothing. | Everything stays double. |
| Port the 43 scripted trials to the C++ workers and their judge. | The workers would need silent spells, replaced incarnations that run on, forks, floods and a look into a peer's memory. That look cannot work on a cluster, where the workers must also run. |
| Drop the C++ workers. | It loses full load, the cluster's digests, other libfabric providers, tiny messages, closing regions and some 50 bugs that are planted in live workers. |
| **Keep one lab, one job and one command, with two kinds of process for plain endpoints.** | Those two still each have a judge for P1 to P5, and adapters for C and libfabric. |

## What was done

The lab is the Python one, since a scripted trial takes a few lines there. The C++ lab's schedule, its faults of single ports and its trial of idle sessions were ported to it, and its fault injector is now a process that the lab starts.
The schedule draws from a port of `std::mt19937_64`, so every seed in the tests and in this journal gives the faults that it gave before.

The C++ job worker and its judge are gone. `--workload job` now starts the ranks of the scripted trials, which took over its half groups, very large collectives, comparison of members and four planted bugs.
Where the two judges differed, the stricter rule stayed: an outage explains the end of an epoch only once it has lasted 5 s, and outages add up only if they are less than 1 s apart.

The two sets of adapters stay because they use different halves of each interface: requests against the completion queue in C, and `fi_tsendmsg` against `fi_tsend` in libfabric.

## Two false alarms

**A Python node never asked for a message that it had handed back** (promise 1). The node asked only the addresses that it had seen as a peer's current one. It now asks the address of every incarnation that there has been.
The rule is unchanged, and a new planted error loses messages that were handed back.

**An event had "no cause".** A worker's record says that an event was raised between its last look for events and this one. That was false for Python: its look read only a list that an asyncio task fills, and no task runs while the worker computes.
So an event of the computation's first second was dated after its end, and a pause on top of 11 s of computing put it beyond the judge's window. The look now also asks the library. The rule is unchanged.
The record of the original alarm was not kept, so this is the cause of an alarm of the same shape: `Trial.TheCheckerAcceptsEventsThatPythonReadsAfterALongComputation`.
