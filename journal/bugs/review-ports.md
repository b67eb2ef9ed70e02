# Review of the later fixes for names, ports and hubs

A reviewer who had not written the code tried to break seven fixes.

## Found

| bug | kind | state |
|---|---|---|
| [second_life_gets_back_in](second_life_gets_back_in.md) | wrong answer | fixed |
| [early_name_reaches_successor](early_name_reaches_successor.md) | wrong answer | fixed |
| [drawn_key_is_refused_after_restart](drawn_key_is_refused_after_restart.md) | needless failure | fixed |
| [port_check_gives_up_paused_waiter](port_check_gives_up_paused_waiter.md) | live peer given up | fixed |
| [former_hub_is_asked_without_end](former_hub_is_asked_without_end.md) | needless traffic | fixed |
| [port_checks_overload_slow_hub](port_checks_overload_slow_hub.md) | live peer given up | fixed |

A second life that the program has neither named nor announced still gets back in if it runs on and its address is listed again. It cannot be told from [a newcomer](restarted_bans_newcomer.md).

## Tried, and held

- An IPv6 name across a restart, over each route. It is now a test.
- An endpoint on a flow's port, in both IP versions and for three lives, with the flow closed before or after the endpoint opened its second socket. It got every packet, and no other endpoint could bind.
- Guessed adapters, in the lab, where the guess was another endpoint with the same key and port, a closed port, or the broadcast address. A peer that started 4.5 s late was met, and an absent one was reported as unreachable after 8.5 s.
- A simulated hub of 3,000 with 5 to 50% of its flows broken, alone or with a pause or a cut of 4.9 s; and with 20 or 30% loss, alone or with a pause or a cut of the hub. No waiter failed.
- the scenario `hub_error_is_late`, four times at once on three cores, beside six spinning processes and other tests: 9.7 s each time.
- The maps of `PortChecks` hold at most one entry for each peer and each machine.
- The tests of `flow_takes_port_of_restart` and `expiring_attempt_resets_new_peer` fail with their fixes taken out.

Not tried: MPICH and Mercury themselves, the checks of ports with other peer timeouts or with detours beyond the simulator's seeds with hubs, and new attacks on `padding_request_floods` and `expiring_attempt_resets_new_peer`, whose code was only read.

## Changed tests

| test | verdict |
|---|---|
| Five tests `Freshness.*` that became one | Stricter. The checker's excuse is gone, and the two faults that it excused must now be reported. Three of the old tests only set up exceptions to that excuse, in fields that the check no longer reads for it. |
| the scenario `first_adapter_dead_without_table` | The same trial, moved to a file that another check shares. |
| `tests/sim/scenarios/hub.cpp` | As strict. For every older fault the expected figures are the same as before. The new fault counts failures and does not name the waiters, but a healthy one could fail unseen only if one that is cut off did not. |
