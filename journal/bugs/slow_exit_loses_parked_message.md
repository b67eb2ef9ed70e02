# What happened

An exit handler slept for 18 s, and then waited for its receive. Meanwhile a peer had injected the message and closed. The receive failed with `peer_closed`, although all of the bytes had come.

**Cause.** The message was [parked](slow_exit_serves_freed_memory.md), and the end of its session failed every delivery.

**Fix.** One that is parked whole outlasts its session.

**Test.** The scenario `slow_exit_loses_parked_message`.

**Cost.** None. The sender still lingers in vain and counts the inject as undelivered, since nobody knows yet whether the program will come back.
