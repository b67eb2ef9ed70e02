# What happened

A bundle's size from a peer made a sum wrap, and `all_to_all` wrote outside its buffer.

**Cause.** The sizes were added unchecked.

**Fix.** A bundle may hold at most all blocks of the call, or 16 TiB if their sizes are uneven and so unknown. Its sender is otherwise blamed with `protocol_error`. At the end, a block
that is missing, repeated or meant for another rank is an error too.

**Tests.** The scenario `all_to_all_size_overflows`, `tests/fuzz/collectives.cpp`.

**Cost.** None that shows.
