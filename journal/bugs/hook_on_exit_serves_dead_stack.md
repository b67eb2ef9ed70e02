# What happened

A program was linked with another library that defines `exit`, or had one preloaded. `main` returned with a region open in its stack, and while a handler waited in the library, a read of that region succeeded.

**Cause.** The end of the dead stack is found from the frame of `exit`. The library took the other definition for that function, but `main` is always followed by the C library's own.

**Fix.** That one is looked up in the C library itself.

**Test.** The scenario `hook_on_exit_serves_dead_stack`.

**Cost.** None.
