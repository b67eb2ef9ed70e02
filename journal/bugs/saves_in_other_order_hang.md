# Ranks that disagree about a save hang

An independent test of c69290e7, made by a model, found it. One rank saved while another called a barrier, and neither got an error.

**Cause.** After its first use, a checkpoint has its own group, so the calls never meet.

**Fix.** None yet.

**Test.** The scenario of this name, which is expected to fail.

**Cost.** None.
