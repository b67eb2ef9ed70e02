# `abort` looked like an orderly close in shared memory

**How it showed.** Found by reading, and then shown by the test below: a receive that named an aborted endpoint failed with `peer_closed`, although `abort` promises to act as a crash would. The same held for an endpoint that had run out of memory.

**Cause.** The transport marked its sessions as closed whenever it was destroyed.

**Fix.** Unless `close` has run its course, or the epoch ends, they are marked as aborted, and peers get `peer_exited`, as over the network.

**Test.** `Abort.LooksLikeACrashInSharedMemoryAndNotLikeAClose` in `tests/faults/restart_test.cpp`.

**Cost.** A new value in the shared layout.
