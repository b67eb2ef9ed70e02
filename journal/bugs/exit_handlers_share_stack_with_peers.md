# What happened

After `main` had returned, peers read and wrote its dead stack, which the exit handlers were using.

**Cause.** The library let go of buffers only after the last handler.

**Fix.** An exit now has two steps for every domain (`base/at_exit`). A thread-local object of the main thread is destroyed before any handler runs. It finds the frame that called
`exit`, and all that lies below it in that stack is disowned: regions, operations, and collectives. The rest stays, so that a handler can still make a last call.

**Tests.** The scenario `exit_handlers_share_stack_with_peers`, `CExit.AnExitHandlerMayUseTheBuffersOfFramesThatAreAlive`.

**Cost.** An exit with a domain open starts two short-lived threads. Once loaded by the main thread, the library stays loaded after `dlclose`.

**Limits.** The microseconds between the return and that destructor cannot be covered. For other memory, and sparse regions, see [exit_handlers_free_served_memory](exit_handlers_free_served_memory.md).
