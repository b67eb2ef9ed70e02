# What happened

If a machine's head and its second both died as the end of the job was passed on, the rest of that machine needed proof of every other exit. Without it they got `written_off`, though all others had finished.
This was known from reading.

**Cause.** Only those two were told, and a minority asked for the last words of all.

**Fix.** A member whose neighbour exits without having entered the final view tells the rest of that machine. And one member's last words that name the final view prove that it was decided.

**Tests.** The two of `FinishingJob`. **Cost.** After such a crash, `finish` also waits for those ranks.
