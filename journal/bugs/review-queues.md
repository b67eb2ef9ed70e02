# Review of the fixes for slow links and late starts

A reviewer who had not written the code attacked the fixes for [slow links](slow_link_gives_up_live_peers.md), [a very slow root](outage_fails_very_slow_root.md) and [a peer that starts late](older_wait_fails_new_peer.md).
It found no lost data, no wrong answer and no late error.

**Found.**

- [dead_peers_take_all_guesses](dead_peers_take_all_guesses.md) came with those fixes, and has been fixed.
- [races_flood_slow_detour](races_flood_slow_detour.md) is older, and is fixed.
- [crowded_detour_gives_up_live_peers](crowded_detour_gives_up_live_peers.md) is older too, and open.

| what else was tried | result |
|---|---|
| 26 of the 27 original reproductions of late errors and needless failures; the slow root needs more cores | All pass. |
| A dead peer behind queues of 0.4 and 0.7 s, on real processes | The error came after 8.9 and 9.0 s. |
| The wait for a queue, a late opening, a lone answer and a pause together | By reading, they do not add up: one limit of 9.75 s caps them all. |
| Held or replayed answers while data moves | By reading, a replay advances no stream, and an answer still counts only as of its question. |
| Eleven real jobs, before and after, in which a rank is late for a collective and cannot be reached, some with a second rank that stops | At most 9.22 s, as before. None got a session to open late. |
| With the two fixes: 60,000 fault seeds of the four families, 1,000 of survival, a hub of 8,000 and the gather of 8,000 | Two seeds with dead relays fail, 2000991015696 and 2000991018435. Both do so without the fixes too. |

**Not shown.** A collective's watchdog plans for 8.5 s, and needs up to 1.2 s more. An error that is put off to 9 or 9.75 s could so end a call after over 10 s, if no other member notices first and a second one stops.

**The changed tests.** `restart_into_black_hole/trial.py` takes the length of its outage, and with the default keeps every time that it had, so it is as strict. The new unit tests run on virtual time.
`older_wait_fails_new_peer` must now pass, with 0.8 s to spare, and did in eight runs at once on four busy cores.
