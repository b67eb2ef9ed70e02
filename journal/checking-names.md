# Checking names, proofs and recovery without `survive`

Version 0.5 replaced guesses by names, put views on disk, and let any job recover. Somebody who wrote none of that tried it with real processes, on four cores that the trials kept busy.

## New trials

| trial | what it holds the library to |
|---|---|
| `keepers` | Three named checkpoints and one that is never saved stay apart through kills. A job of another name gets no vacant place. |
| `plain` | The same ranks recover without `survive`, also after a call that one of them gave up. |
| `proofs` | A minority goes on once new launchers have read the disks of a dead majority. |
| `overtaken`, `rollbacks` | It never goes on if that majority had, whether the disks are intact, empty or from a backup. |
| `identities` | The five promises hold when `restarted` is given identities, in C and C++. |
| `details` | It now also closes regions from `allocate` under their peers' accesses. |

## What was found in the library

The trials' first versions found none of the first six. Small programs that were written as a user might write them did.

| finding | outcome |
|---|---|
| Without `survive`, `recover` renewed only the groups. A halo from before the failure matched after the rollback, so a ring summed to 41 for 45, and exited with 0. | Fixed before it was merged: `recover` ends the endpoint's epoch too. `plain` now has such a ring. |
| For the same reason, a rank of a pipeline waited for ever for one that was in `recover`. | Fixed with it. |
| When the first machine was cut off for 25 s, that `recover` threw on all others, which exited with the checkpoint's copies. | Fixed: it outwaits a silent server. |
| A forked child inherited the lock on its parent's record, so no proof came, and the minority waited for ever. | Fixed. |
| A disk that had turned read-only ended its ranks at the next failure elsewhere, which made two failures of one. | Fixed. |
| `sennit.torch.survive` gave other weights after a kill, with no refusal, for a scheduler outside `State`, and for a module's iterator, its helper with an open file, and its number named `_hook_scale`. | Fixed or refused. |
| The same holds for a closure over a counter, and for PowerSGD's state. | Open. training.md states it as a rule. |
| Without `survive`, `recover` waits for ever if the first machine's launcher got SIGKILL, or if a rank has failed for good on another machine. | Open. |
| In `wide`, with eight trials on four cores, a hub needed 9.7 s for 8,000 peers that came at once. Two of them got `peer_unreachable` without having been answered. | Open. |

Nothing was found in these:

- 600 phases with a new checkpoint each, under new names or one name, through up to 99 kills.
- 715 rounds of up to three kills or revocations in quick succession, 503 of them without `survive`.
- Proofs with 40 ranks a machine, with a fixed port, with encryption, without a launcher, and with relaunches that were killed in turn.
- Three jobs in a row under one `--name` or `SENNIT_JOB_NAME`. Under one `--rdzv-id` and without `survive` the second fails with an error, as in 0.4.
- Training with spectral and weight normalization, an LSTM, bucket views, a static graph, averaged weights and three further schedulers.

One run of the phases without `survive` passed its limit of 100 s while a dozen other trials ran, and left no trace. Eleven more, with stack dumps at any stall, had no gap of 3 s.

## What was found in the check

| symptom | cause |
|---|---|
| `Trial.EveryPromiseHoldsBetweenAllBindings` failed in 2 of 12 runs under load, with a close of 10.8 s. | The library's `close` had returned after 8.9 and 9.4 s. The worker then waited for a processor while it checked its buffers, and did not record that. Noting all waits since its last turn was wrong too: `close` stays runnable, so that excused all 9 s. Only those after its return are noted. |
| The planted bug `calls-silence-death` was missed once. | A peer's absence before its first start was an excuse until 3 s without trouble had passed. After a slow start the cut came sooner, and prolonged it. A report of an exit now has no such excuse. |
| `exits` blamed nobody for a death. | The client took the error from a request, and not from its group. |
| `proofs` saw ranks end for no reason. | A launcher restarted them in the 15 ms between their deaths and its own. |
| No job of `distributed` started. | A linter had removed the import that registers the back end. |
