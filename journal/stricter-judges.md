# Excuses that the judges lost

A reading of `tests/chaos/check` listed seven ways in which a broken promise could pass. Six are closed, each with an error in `plant.py`.

| excuse | the rule now |
|---|---|
| Any host's long cut excused any rank's write-off. | The rank was paused, or was apart from at least half of the other hosts that went on. |
| One missing entry let any fault end a team's epoch. | Not a fault of another team's process, nor one that was over 10 s before the previous epoch began. |
| A spare that vanished after it had started passed. | It had notice, or was still there when the job was told to stop. |
| The images of killed ranks were skipped. | They are judged, and may be ahead of one shot's tally. |
| Delays between teams were not judged. | A step takes under 5 s unless a fault befalls its own team. |
| A cut of only large packets was not judged for promise 40. | Every member learns of it within 10 s of when the epoch's work stood still, or the last other fault ended. |

Twelve records of seven trials, with 200 faults, broke no promise under the new rules. They were made on overloaded cores, whose stalls excuse some cases.

A further job had only cuts of large packets, eleven of 14 s. All 110 cases were told within 8.3 s.

## Excuses that the brief needs

- A message that Python handed back may outlive its sender. Its send has succeeded, so dropping it would break the first promise. The receive that first took it must have been in time, and a plant now shows that the judge demands this.
- The receive of a claimed message may fail for a death that came after the claim. The unconfirmed message went with its sender's session, as the fifth promise demands, so the claim can only end in that error.
- A receive may fail with `peer_closed` while that peer's adopted messages wait. A send that was left unfinished ahead of them must fail its receive, or they would overtake it against the second promise.

Neither of the last two excuses a failure of a peer that was never gone or silent. The tests `Freshness.*` show that the neighbouring histories are refused.

## Expected failures

Eighty tests of open bugs were run on three crowded cores, and each one's failure was compared with its description. None failed in its set-up, and 75 showed their bug. Five passed.

| scenario | why it passed | now |
|---|---|---|
| The two of `coll/adapt` | The deadlock is a race. | The bug is fixed. |
| `recover_is_late_after_lost_launcher` | The bug shows only now and then. | [It is fixed](bugs/recover_is_late_after_lost_launcher.md). |
| `starved_gather_fails_on_some_seeds` | Changes of the protocol had made its seed another run. | It has seed 2. Two builds before that failed on 4 of about 175 seeds. |
| `unmeasured_loss_adds_to_outage` | The same. One of 180,000 seeds had shown it. | See below. |

A second run, after further fixes, had 42 that were new or depend on liveness. Only `dead_peers_starve_on_busy_core` passed, which [has since been changed](bugs/dead_peers_starve_on_busy_core.md).
A later change of the wire made seed 1694029825 of `lease_gives_up_live_peer` pass, as did the 36,000 around it. Both scenarios now [stage their causes](port-leases.md#results).

A pass still does not fail the run, since any change of the protocol can turn a seed, and some bugs are races.
