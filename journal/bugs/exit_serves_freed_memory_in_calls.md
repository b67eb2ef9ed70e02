# What happened

**Closed as a rule of the interface:** lent memory must not be freed, even at exit. [Regions that own their memory](../owned-regions.md) need no such care, and the test now makes both exits with one.
Later, [lent regions came to close as an exit begins](../limits.md#lent-memory-during-an-exit).

This is what is left of [slow_exit_serves_freed_memory](slow_exit_serves_freed_memory.md). Memory that an exit has freed under an open region or a pending operation is still served in two cases.
In both the program breaks the rule of `buffers.hpp`, "The memory must last until the operation completes", or has not closed its region.

**While a handler, or another thread, waits or polls in the library.** No fix is possible. Take two programs that make the same calls: one has freed the memory, and the other waits for
the receive into it, or for a barrier before which peers read its region. The second is correct and must be served, also if it waits in a thread that a handler joins. The library does not see `free`, and so
cannot tell the two apart. Nor do the bytes show it, since the program may write them, and the locals of `main` are freed before an exit can be noticed.

A reviewer who had not written this confirmed it. Hooks on `free` and `munmap` would not help, since a pool, or a stack, gives memory back without either.

**If a thread that has never called the library calls `exit` from code that is not linked with `libsennit.so`,** during the handlers and static destructors that are younger than every domain and region.
Such code is another library, such as the C library's `errx`, or a program that has only the plug-in or the Python module.

glibc runs two things before the youngest handler: whatever the name `exit` is bound to, and the destructors of the calling thread's own objects. Both are now used as far as they reach.

- `libsennit.so` defines `exit`, which takes the first step and then calls the C library's. That fixed the case for programs that link it. A library that is loaded later cannot take the name, and the C library's own calls do not use it.
  Its cost is one exported symbol, which `Install.TheLibraryExportsOnlyWhatThePublicHeadersName` now allows.
- A thread gets an object of ours only by running our code.

What remains is to keep our handler the youngest, and that cannot be done. The program may register one after its last call of ours. To register anew with every post, or whenever the progress thread takes over, would not even be a safe improvement:
ours must first be withdrawn, or the list grows without bound, and an exit in that moment finds none. Those two were not built.

**Test.** The scenario `exit_serves_freed_memory_in_calls`.
