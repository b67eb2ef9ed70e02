# One of each tool

**The problem.** There were 17 benchmark scripts, two checkers for real processes, several virtual networks for tests and four
wrappers of netlab. A newcomer had to learn each, and a check that was added to one was missing from the other.

| | before | after | lines before | lines after |
|---|---|---|---|---|
| measurements | 17 scripts | `bench/run COMMAND` | 2,141 | 2,099 |
| checkers of real processes, with their workers and netlab's C++ wrappers | `sennit chaos` and `tests/clients` | `sennit chaos` | 7,526 | 7,292 |
| networks for single packets | three providers and two event loops | `tests/support/virtual_network.hpp` | 364 | 389 |

**The wrong guess** was that this would save thousands of lines. It saved about 250. The scripts already shared most of what they had
in common, four of them were shell that grew when given options, and the second checker was terse Python whose every check had to move.
A search for repeated text and for unused names in `tests`, `tools`, `bench` and `bindings` found nothing else worth removing.

**What stays separate.** The simulator's network models links and hosts, that of `tests/messaging` carries records and not packets, and
that of `tests/lifetimes` filters real sockets. netlab has one wrapper in C++ and one in Python.

## The recording clients became workers

One option was to keep the clients and translate their records. That would have been the second judge again, in C++. Instead each binding
implements the worker's `Library`, so it gets the whole workload: tiny messages, claims, reads, writes, and a record that outlives SIGKILL.
The old code is at 5e9751d's parent.

| the old judge checked | now | planted bug |
|---|---|---|
| P1, P2, P3, P4, fences, true outcomes, one completion, progress, no crash or hang | the checks that `sennit chaos` had, for each binding | `loses-a-message` and `adds-twice` behind each of the four |
| order across a sender's incarnations | `P5-fresh`, in `digest_messages.cpp` | `keeps-old-messages` |
| nothing old, and no failure, after `restarted` or `fi_av_insert` | `P5-fresh`, in `check_told` | `blames-the-old-incarnation` |
| `peer_exited` and `peer_closed` only of a peer that is gone | `no-needless-failure` | `calls-silence-death` |
| an event has a cause, and a failure raises one | `true-events` | `invents-events`, `hides-events` |
| counters | `one-completion` | `miscounts` |
| `close` ends within 10 s | `P4-bounded` | `closes-slowly` |
| `flush` and the report of `close` cover buffered sends | `P1-delivered`: every other inject is a buffered send | |
| a job's results, agreement, news of a death, needless epochs, its finish | `right-results`, `survivors-agree`, and `check_job.cpp` | `corrupts`, `disagrees`, `reports-death-late`, `revokes` |
| deadlines and atomics at a hub | `--workload crowd` | `hides-a-death`, `adds-twice` |

Its faults became `cut-host`, `cut-two-hosts`, `one-way`, `apart`, `cut-in`, `blackhole` and `loss`. The short trials now have faults of up
to 14 s, where they had 1 s. A cut pair or a broken flow no longer excuses a failure, except in a crowd, which knows no relay.

Little differs in the other direction. Requests end in no order, so fences are checked only through C++ and libfabric, as they were,
and C and Python are held to the order in which receives were posted. Two checks of a crowd were at first weaker than the old judge's, and
[have been restored](chaos.md#a-ninth-reading-with-checkpoints-and-training).

**Mistakes on the way,** all in the new workers and checks: a payload's stamp had 24 bits for its size; time inside `fi_close` counted
against pending receives; an event was demanded while the peer still lingered in `close`; and a job's faults came with no gap between them,
so that it lost its majority. After those, `tests/chaos/long-run 24` found no violation.
