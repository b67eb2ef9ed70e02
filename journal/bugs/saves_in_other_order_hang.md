# Ranks that disagree about a save hang

An independent test of c69290e7, made by a model, found it. One rank saved while another called a barrier, and neither got an error.

**Cause.** After its first use, a checkpoint has its own group, so the calls never meet.

**A fix that was undone.** From b2052726 to 4cfc3f45, every save and restore began with an all-reduce of the world that carried the checkpoint's name. If only the names differed, the ranks had a peer timeout to come to the same checkpoint, since threads may save in any order. The hang became `invalid_argument`, though once on only one of two ranks.

It broke correct programs, as an independent test by a model showed. A last save failed after Ctrl-C had aborted the world, which took two more fixes. A thread that was over a peer timeout late was refused. And no thread could save while another made calls of the world. Those are worse than the hang of a wrong program.

**State.** It is open. A rank that waits in another call looks just like one whose other thread will still come to the save, so any limit refuses some correct program.

**Tests.** The scenario of this name is an expected failure. `save_after_ctrl_c_fails` and `slow_thread_fails_other_checkpoints` guard against the undone fix.
