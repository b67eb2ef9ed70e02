# At the end of an exit, a neighbour's collective could still get freed memory

**How it showed.** A rank exited with an all-reduce under way, and a handler ran for two seconds. As that ended, a neighbour's call succeeded with the allocator's pointers in its sum: on busy cores in about one job of eight.
It took a single copy over shared memory. **Found by** the check of [exit_feeds_collective_freed_memory](exit_feeds_collective_freed_memory.md), which failed once. It is as old as that fix.

**Cause.** At the last step of an exit the domain stopped holding its peers off, and only then did the collectives let their arrays go. In between, the progress thread could answer the neighbour's request for a copy.

**Fix.** That step goes from the youngest owner to the oldest, so a domain comes after all that works in it. None of 320 such jobs was wrong afterwards. It costs nothing.

**Test.** The scenario `exit_releases_collective_too_early`. It slows the thread of that step down, and so failed every time before the fix.
