# A user's trials of the mechanisms of 0.5

A tester who wrote none of them used each from its documents, with real processes on one machine, and read its code for leads. The programs were not kept, except where a test is named.

## What was found

| in | what happened | outcome |
|---|---|---|
| `survive` | One kill gave other weights, with no error: with a loader's workers that draw random numbers, with persistent workers, with a commit on an epoch's last batch, and with state in a scheduler's function, a function's defaults or a communication hook's closure. | These are now refused or exact. A forward hook with state of its own stays [a rule](../../docs/training.md#what-a-commit-holds). |
| notice | When all ranks left, the last commit never reached the folder, and the job ended with status 0. | Fixed. |
| `skip_alike` | Two buffers that end in their own CRC-64 have the same CRC-64. So they passed for alike, and a replacement restored another rank's bytes. The copy's checksum could not notice, being the same CRC. | [Fixed](alike_by_crc.md). |
| checkpoints on disk | Closing a Python job before its checkpoint dropped the pending write. | Fixed. |
| `sennit top` | A rank that has been replaced counts twice for some seconds. | Fixed. |
| elastic jobs | Ranks that disagree about `first_size` may wait out the timeout of `join`, which then says that some never arrived. | Reported. |

## What held

| mechanism | trials |
|---|---|
| [the takeover](../takeover.md#trying-to-lose-a-wake-up) | 45,000 random sequences of calls. |
| checkpoints on disk | 21 kinds of use and misuse, among them differing options, a deleted folder, `fork`, and a flush on one rank. |
| `skip_alike` | 12 jobs of 120 saves and 4 to 6 recoveries, with alike, nearly alike and uneven buffers. Half of them then lost two of four disks. |
| strides and accumulates | About 680 rounds of nine random NumPy views, compared with NumPy, over every provider, encrypted, and at 5% loss. |
| Fortran | Components of derived types, parts of complex numbers, substrings and reversed sections. |
| teams | 48 farms under kills, pauses and notice. 43 gave the right digest. In the other five, each of four ranks, no member was left alive, and every restart was told so. |
| growing in `survive` | 12 jobs under kills and notice. In 11 all ranks kept the same weights and lost no commit. In one, all members were killed at once. |
| lanes | About 2,400 transfers of 1 to 24 MB, whose buffers were made inaccessible at once after each completion. They met aborts, closed regions, forks, overlapping writes, loss, dead flows and busy cores. |
| bundles | Eighteen endpoints on three hosts, while their neighbours were paused for up to 4 s, or killed and restarted. About 3% of packets were bundled. |
| the classifier of [heavy loss](../heavy-loss.md) | Simulated incasts at 3 to 30% loss, with queues of 32 and 256 KB. The switch dropped up to 1.8 points more than before, and goodput moved by -1 to +5 points. |

One trial of lanes timed out, by its own fault: a receive had been given up before its message came, so the send had no receive to wait for. The trial was corrected.

Nothing here ran on more than one machine, on NFS, or with packets reordered.
