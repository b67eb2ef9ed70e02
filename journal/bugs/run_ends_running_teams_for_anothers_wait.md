# `sennit run` ends running teams because other teams wait

**Found by** an independent test of the fixes to a86206d6, made by a model. One machine had lost a rank earlier. Two teams of another then waited 12 s each, overlapping, and the first machine's launcher ended its ranks. a86206d6 does so too.

**Cause.** A failure for good arms the launcher for the rest of the run. It then ends its ranks once their records have said `halted` for `--grace` seconds. Each rank notes the phase of the whole job there, which is halted while any team is.

**Rejected, by argument only.** Each rank could note its own team's phase, which is one line. But a team may span machines, and the dead rank may have been its only one on this machine. The launcher would then never exit, so no scheduler would start it again, and that team would wait for a replacement for ever.
Overlapping waits of teams on the launcher's own machine would also still add up. The launcher needs to know whether the team of its own dead rank still waits, and no record says so.

**Test.** The scenario of this name is an expected failure.
