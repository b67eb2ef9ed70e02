# A review of the guard of exits

A reviewer who had not written the code attacked the fixes of [the review of exits](review-exits.md).

## Found

The first four came with the fix of [slow_exit_serves_freed_memory](slow_exit_serves_freed_memory.md). Their programs are correct, and ran well before it.

| bug | class | state |
|---|---|---|
| [slow_exit_takes_flag_without_data](slow_exit_takes_flag_without_data.md) | wrong answer | fixed |
| [slow_exit_loses_parked_message](slow_exit_loses_parked_message.md) | a loss that is reported | fixed |
| [exit_handler_waits_for_ever](exit_handler_waits_for_ever.md) | hang | fixed |
| [child_hangs_in_exit_after_region](child_hangs_in_exit_after_region.md) | hang | fixed |
| [exit_serves_freed_memory_in_calls](exit_serves_freed_memory_in_calls.md) | wrong answer | narrowed by a definition of `exit`; the rest is open |

No send or write reported success without delivery.

## Tried between real processes

- **Parked messages and counters.** 40 messages of up to 768 KiB, some empty, went into a multi-receive with a counter as the suspension began. All came right and were counted once, also if the sender had died since,
  and a handler woke on the counter's descriptor. A send from before the exit counted one error. Sends of 1 MiB from the handler arrived.
- **MPI.** A handler that slept for 0 or 3 s finished its pending send and receive, and finalized. After 8 s the pending send had failed, and the job ended with an error. That is a recorded cost.
- **Python.** A rank ended with receives pending, one in a daemon thread, and a handler of 7 s. Its inject arrived, and sends to it failed.
- **Loading.** Four threads opened domains of the plug-in at once, and both libraries were then closed with `dlclose`. The exit went well, also with the C library linked first, and without position-independent code.
- **Many regions.** The list of handlers grows only under AddressSanitizer.
- **Sanitizers.** The C++ programs above, and most trials of `slow_exit_serves_freed_memory`, ran under ThreadSanitizer, and under AddressSanitizer with UBSan. There was no race and no bad access.
  ThreadSanitizer objects only to the `free` in the trial whose signal handler calls `exit`.

[worker_takes_coordinators_failure](worker_takes_coordinators_failure.md) and [stray_outlives_killed_launcher](stray_outlives_killed_launcher.md) were only read, and their tests rerun. Neither musl nor a static link was tried: the code already needed glibc.

## Changed tests

| test | verdict |
|---|---|
| the scenario `slow_exit_serves_freed_memory` | Stricter. Its `freed main 6` is the old trial, and now also demands that the read fails and that the process lives. Without the fix every trial of freed memory fails, and the two controls pass. |
| `tests/fuzz/rings.cpp` | As strict. The change was needed, since `attach` now reads the flag's address behind the incarnation. The single copy is still attached. |
