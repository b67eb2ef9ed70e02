# A review of suspended domains, and of the library's `exit`

A reviewer who had not written the code attacked the fixes of [the review of the guard](review-guard.md), and [worker_takes_coordinators_failure](worker_takes_coordinators_failure.md).

## Found

| bug | class | state |
|---|---|---|
| [fence_loses_exiting_peers_inject](fence_loses_exiting_peers_inject.md) | lost data; it had been recorded as a cost | fixed |
| [collective_hides_loss_from_flusher](collective_hides_loss_from_flusher.md) | a loss that is not reported | fixed |
| [hook_on_exit_serves_dead_stack](hook_on_exit_serves_dead_stack.md) | wrong answer | fixed |
| [exit_aborts_when_its_thread_ends](exit_aborts_when_its_thread_ends.md) | crash; it came with the definition of `exit` | fixed |

The definition of `exit` stays.

## Tried, and sound

**Order.** One rank posted 3,000 sends, writes and atomics of 8 bytes to 320 KB, in a third of the runs with fences. The other's exit handler slept and polled by turns, so that its domain was suspended and resumed.
There were 42 runs with the fixes above, over `shm`, `udp`, and `udp` with 5% loss. Every success had its effect, and no failure that "did not happen" had any. No write or atomic passed one that was refused,
nothing passed a fence behind one, and all injects of the exiting rank arrived.

**`exit`** was called in a child of `fork` and of `vfork`, in a signal handler (also amid `malloc`, amid the library, with `SA_NODEFER` and on another stack), in an exit handler, by four threads at once,
and by a program that never uses the library. Each was linked directly, through another library, by `dlopen`, behind the C library, and with another definition of `exit` linked or preloaded. Apart from the bugs above,
each behaved as it did without the definition. So did `dlclose` of the library and the plug-in, a shell with the library preloaded, a Python program that forks or exits from a thread, and some of those cases under the sanitizers.

With `--as-needed`, a program that names the library and calls only `exit` now depends on it. One that uses it through another library does not.

For arm64 the definition was only compiled, and the wheel was not tried. No static library is installed.

## Changed tests

| test | verdict |
|---|---|
| `Install.TheLibraryExportsOnlyWhatThePublicHeadersName` | As strict. It exempts exactly the one symbol `exit`. |
| the scenario `exit_serves_freed_memory_in_calls` | Rightly changed. The trial that was fixed moved to `slow_exit_serves_freed_memory`, which must pass. Both trials that it has now still fail. |
| `restart_under_threads` in `tests/programs/job_rank.cpp` | As strict, and the old test was wrong: `refresh` is documented to throw once the bootstrap server has gone. The 40 restarts and the threads are the same, and one more barrier must succeed. |
