# Ranks that disagree about a save hang

An independent test of c69290e7, made by a model, found it. One rank saved while another called a barrier, and neither got an error.

**Cause.** After its first use, a checkpoint has its own group, so the calls never meet.

**Fix.** Every save and restore begins with a call of the world, as the header has always said. It carries the checkpoint's name, and fails against any other call. Threads may still save different checkpoints in any order, as in `first_saves_share_mark`. So if only the names differ, the ranks have a peer timeout to come to the same checkpoint, and then all get `invalid_argument`.

**Test.** The scenario of this name.

**Cost.** One more all-reduce of 16 bytes in each save and restore. A thread can no longer save while another makes calls of the world.

An independent test of 22681cf7, made by a model, found two more costs. A last save failed after Ctrl-C had aborted the world. A save now goes on after the world has failed, as `save_after_ctrl_c_fails` shows. After a disagreement there, the others have a peer timeout to come to it. And a thread that is over a peer timeout late looks like a call that will never come, so `slow_thread_fails_other_checkpoints` is expected to fail.
