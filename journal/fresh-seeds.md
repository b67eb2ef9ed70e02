# Fresh seeds on the new data path

The goal was a million fresh seeds of `sennit sim faults` with the default settings. **It was missed:** these are the runs that four shared cores had time for, in an optimised build without LTO. A run takes 24 to 105 ms of a core, by its kind.
Each kind of seed began 920,000,000 above its first. About two thirds of the runs were of the first kind, and the rest had hubs, detours, broken relays, bundles, lanes or accumulates.

| code | runs | violations |
|---|---|---|
| 80c194a9, with the timer for black holes and [a patch that was then left out](bugs/dead_processes_hide_live_neighbour.md) | 16,600 | 1 |
| the same, with the fix for that violation | 6,600 | 0 |
| the same, without the patch | 19,900 | 0 |
| with the last changes to sealing and to liveness, before they were merged | 64,100 | 0 |
| a1f5661c | 29,200 | 0 |
| 091e0f89 | 8,900 | 0 |

That makes 145,300 runs, of which the last 102,200 had the release's data path, apart from a shortcut in the choice of relays that only 091e0f89 has. None gave a wrong answer or aborted. The one violation was [a needless failure](bugs/answer_ends_peer_that_lived_on_word.md), which 80c194a9 has too.

At 091e0f89, after the last change to membership, 1,440 fresh runs of `survival`, 2,000 of `elastic`, and 500 each of `notices` and `checkpoints` had no violation either.

## The expected failures

All tests with the label `open` were run three times, in about nine minutes each. All 97 showed their bugs before these changes, and all 98 at a1f5661c.
At 091e0f89, [one of the 98 missed its bug](bugs/tcp_new_black_hole_fails_distant_transfer.md), which is not fixed.
