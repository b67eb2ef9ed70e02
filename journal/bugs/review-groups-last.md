# Five leads in groups and checkpoints

A tester of the core left them, from reading. Four were reproduced on real processes, and fixed:
[a replacement's part](replacement_gets_dropped_part.md), [an aborted save](aborted_save_ends_well.md), [the sizes of structs](struct_sizes_compared_modulo.md) and
[an exit after `finish`](exit_after_finish_fails_call.md).

**Not reproduced: a buffered send that fails after its group has left the eight that are kept.** It is true that the sender then tells nobody. For a hang, the receiver must post its receive
only after the session has ended, with no other transfer of that call failing. But it had begun the call, or the sender could not have ended it.

In the trial one rank began seven kinds of call at five sizes, each in its own group, and was paused for 14 s. The others freed the groups whose calls had ended, and nine more.
That ran over UDP in seven jobs of 2 to 12 ranks. In all of them, each of the paused rank's 35 calls ended with an error, and none hung.
A receive that is held back for a whole timeout by something else, such as a slow custom reduction, was not tried.
