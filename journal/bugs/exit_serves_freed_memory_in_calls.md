# What happened

**Open.** This is what is left of [slow_exit_serves_freed_memory](slow_exit_serves_freed_memory.md). Memory that an exit has freed under an open region or a pending operation is still served in two cases.
In both the program breaks the rule of `buffers.hpp`, "The memory must last until the operation completes", or has not closed its region.

**While a handler, or another thread, waits or polls in the library.** No fix is possible. Take two programs that make the same calls: one has freed the memory, and the other waits for
the receive into it, or for a barrier before which peers read its region. The second is correct and must be served, also if it waits in a thread that a handler joins. The library does not see `free`, and so
cannot tell the two apart. Nor do the bytes show it, since the program may write them, and the locals of `main` are freed before an exit can be noticed.

**If a thread that has never called the library calls `exit`,** during the handlers and static destructors that are younger than every domain and region. glibc runs nothing of ours before those.

- Registering our handler anew with each region covers the owners of regions. It walks all handlers, so it cannot be done for each receive.
- The progress thread could do it when it takes over, but an exit that follows a post at once would come first. That was not built.
- A definition of `exit` in the library would come first only where a program links it directly, and not for the plug-in or Python. It would also bind those programs' `exit` to the library. That was not built.

**Test.** `tests/bugs/exit_serves_freed_memory_in_calls`.
