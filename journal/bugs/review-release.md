# The last tests before the release

Three testers each had an hour with d654fab, and a fourth half an hour with `survive`. Every fix that followed was then attacked by somebody who had not written it. Each find has its own page.

| part | what was run, beside the finds |
|---|---|
| the core | The owner's check of the promises on seed 616902, 28 trials of the project's copy, and 33 under the tester's own checkers: about 1,270 faults and 16 million operations. Also 4,500 recoveries, and 156 races at `finish`. |
| the clients | MPICH's test suite on Open MPI 4.1.4 and 5.0.7 and on MPICH 4.0.2: 931 of about 1,000 runs passed, and 51 of the failures also fail without Sennit. About 52,000 checked calls of torch under faults. |
| the operator's tools | 166 jobs with 1,529 rounds of faults and 3,516 restores, none of them wrong. Settings, suspensions, 28 mixtures with 0.3, and five ways of installing. |
| `survive` | 61 jobs with 681 kills. |

**Fixes that were undone** after their reviews: those of [finish_fails_late](finish_fails_late.md), of [the two holes in Python's keys](python_own_hash_walks_shared_lists.md), of [survive_takes_back_used_batches](survive_takes_back_used_batches.md), and of [survive_restarts_frozen_at_noted_position](survive_restarts_frozen_at_noted_position.md).

## Two alarms that were no bugs

- **Promise 9, six times in `storm` on seed 616902.** Buffered sends of two lives that had closed in good order were received after a sign of their end. That is meant: a message that was accepted in time
  [waits for its receive](../../docs/promises.md), since to drop it would lose what MPI counts as sent. The project's copy of the check spares exactly those. The owner's does not.
- **Promise 53, twice.** A relay may pass one packet on twice, and the tap excused that only if it had seen the packet arrive. It now judges by what a host sends, and also compares the packets' numbers.
  Somebody else checked it: both judges found all 345 nonces that a patched library reused on retransmission, and only the new one found 278 that it reused after small packets. Under load the tap misses up to 6% of the packets.

## The checks after the last fixes

- **The owner's check of the promises,** on seeds 235148, 209890 and 719030: 929 faults and 12.5 million operations. The last had one alarm of promise 1. A sender was restarted at another port, and the check's Python node
  [asks only the current address](promise-check.md), so it never asked for a message that it had evidently handed back. The record cannot prove that the library still held it.
- **`sennit chaos`** with 1,000 faults, on seed 471903: 12.6 million operations, with no loss, wrong result or late error. But one event had "no cause". A worker woke from a pause and read an event without an error, 15 s after that peer had
  closed and restarted, which is 0.6 s beyond what the checker looks back. It is probably a true report of that restart. That has not been shown.
- **784,000 fresh seeds of the simulator** had no wrong answer, and two cases of [unread_message_delays_error](unread_message_delays_error.md): 93629031 and 93743179.

## Leads that have no test

- `sennit doctor` reports no fault if machines differ in encryption or version, and `--survey` fails with `SENNIT_PORT`. The mismatch with 0.3 can take 8.6 s to show.
- `join` waits with a misleading message for an IPv6 root beside an IPv4 interface, or with `SENNIT_UNLISTED_PEERS=0`. A root on another adapter's network delays it by 6 to 16 s.
- Once, a rank that was paused in `join` until the others had finished went on waiting for another job to end.
- Of two threads in `refresh` across a cut, only one gets the detour.
- Python's `all_reduce` drops the mask of a masked array, and takes the shapes (2, 3) and (3, 2) for the same. Settled: masked elements are refused, and shapes are not compared, as in MPI.
- Open MPI's `MPI_Finalize` waited for over 15 s for a paused rank, probably in PMIx.
- By reading, `save` on one rank against a barrier of the world on another waits, and does not fail; and a group of one ignores a revocation.
- By reading, `survive` loses carried gradients if the loop counts every batch and a parameter changes in each, or if a rank's own gradients are exactly zero under `no_sync`.
