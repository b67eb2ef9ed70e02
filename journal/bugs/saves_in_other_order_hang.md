# Ranks that disagree about a save hang

An independent test of c69290e7, made by a model, found it. One rank saved while another called a barrier, and neither got an error.

**Cause.** After its first use, a checkpoint has its own group, so the calls never meet.

**Fix.** None. The first vote of each save could be a call of the world. But threads may save different checkpoints in any order, as in the scenario `first_saves_share_mark`, and that would refuse them. A rank cannot tell a missing call from one that another thread has yet to make.

**Test.** The scenario of this name, which is expected to fail.

**Cost.** None.
