# Review of the fixes for old incarnations

A reviewer who had not written the code tried to break the fixes for [drawn keys](marked_chosen_key_reaches_successor.md), [forgotten lives](forgotten_life_is_not_refused.md),
[restarts in place](restart_in_place_lists_nobody.md), [long pauses](paused_receiver_takes_old_message.md) and [a successor's messages](restarted_drops_new_lifes_messages.md), and took on what they had left.
No regression of those fixes was found.

## Found

| bug | kind | state |
|---|---|---|
| [restarted_in_place_drops_successors_messages](restarted_in_place_drops_successors_messages.md) | lost data | fixed |
| [restarted_takes_only_known_life_for_old](restarted_takes_only_known_life_for_old.md) | lost data | open |
| [paused_receiver_peeks_at_old_message](paused_receiver_peeks_at_old_message.md) | wrong answer | fixed |
| [closing_endpoint_bans_successor](closing_endpoint_bans_successor.md) | live peer refused | fixed |
| [new_endpoints_never_reach_restarted_peer](new_endpoints_never_reach_restarted_peer.md) | needless failure | fixed |
| [listed_callers_use_up_room](listed_callers_use_up_room.md) | needless failure | fixed |

Each was shown between real processes.

## The changed tests

- **The model in `lives_test.cpp`** is looser in two places, and rightly. In UDP seed 498 the life that is refused had been given to `insert` for that peer before it restarted, so it must be refused.
  The model had not counted an introduction as a meeting. The other place shows in seed 90: the program says that a peer has restarted in place, while only another domain knows who is there.
  That life then leaves its address to another, and nothing tells whether it was the old one or the new. In three other places the model is stricter than it was.
- **The deleted test of `ArrivalClock`** tested a mechanism that has gone. The scenario `suspended_machine_takes_old_packets` covers its case, and one in which the earlier build fails.
- **The mutant `takes_old_packets`** only follows a renamed argument, and is still caught.
- **`OldPackets.*`.** The five that expect a refusal after a suspension or a pause fail if the clock for ages is not read. Each of the short path's two guards has one that fails without it.
- **The checks of real processes.** Six of seven failed on the earlier build. That of [pause_amid_pass_admits_old_packets](pause_amid_pass_admits_old_packets.md) passed there, in 160 pauses, since it left the moment to chance.
  It now stops the receiver just before a read of the socket, and 20 of 20 take the old packets on the earlier build.

## Seen and left

A send that waits for its session at `restarted` with the old address reaches the new life. So it would if that had answered just before the call, and it succeeds only if it is delivered. This is from reading.
