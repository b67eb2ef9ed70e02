# Review of the fixes for successors

A reviewer who had not written the code tried to break the five fixes of [the review of incarnations](review-incarnations.md).

## Found

| bug | kind | state |
|---|---|---|
| [closed_endpoint_forgets_restart](closed_endpoint_forgets_restart.md) | needless failure | fixed |
| [new_endpoints_mean_life_before_named](new_endpoints_mean_life_before_named.md) | needless failure, a regression | fixed |

Each was shown between real processes.

## Tried

About 70 trials of real processes, over UDP and shared memory, and the same on the build before the fixes.

- **Peeks after a pause of 12 s** that look, claim and discard, with a receive behind them. The sender had been paused too, had stayed awake, was silent, was closing, or closed on waking.
  The receiver had a backlog of injects for it, said `restarted`, or gave it up. No peek hung, and the longest wait was 5.2 s.
- **Three lives at one address**, of which the second had left a message at closing. That goes if the third is there at `restarted`. Otherwise it stays, as [its page says](restarted_in_place_drops_successors_messages.md), and sends and receives still reach the third.
- **The 19 reproductions of earlier defects.** Sixteen pass. The other three are those that wait for a withdrawn receive, and have been replaced.

Not tried: lossy links, libfabric and Python beyond their own tests, and threads.

## The changed tests

- **the scenario `pause_amid_pass_admits_old_packets`** is stricter. It has 20 pauses for 80, but each is at the moment that matters: 20 of 20 receivers take the old packets on the earlier build, and none now. Its verdict and its control are unchanged.
  If the library stopped reading through `syscall`, the check would time out and not pass.
- **`Replaced.WhatTheSuccessorHasLeftAtClosing*`** is stricter. It expects the same, and tells the library less. The naming through another address vector that it dropped was deleted from the library,
  and `Replaced.WhatANamedSuccessor*` tests what replaces that. It passed 100 times over each provider on busy cores.

## Seen and left

From reading: an access that fails counts as having told of a restart, even if nobody has taken its completion yet. A new endpoint then reaches the successor, as a second access on the same endpoint does.
Both have since been [reproduced and fixed](unread_failure_counts_as_told.md). A review of the two fixes above found [two more cases](shared_restart_is_missed_or_stale.md).
