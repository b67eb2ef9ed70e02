# After a failover of its address, the old life got back in

**How it showed.** A server's machine was cut off, and its address moved to another. The client called `restarted`, and worked with the new life. The old machine came back and won the address, and its atomic was applied.

**Found by** a tester of the core.

**Cause, fix and cost.** Those of [restart_in_place_lists_nobody](restart_in_place_lists_nobody.md): no session was open when the program told of the restart.

**Test.** The scenario `old_life_returns_at_floating_address`.
