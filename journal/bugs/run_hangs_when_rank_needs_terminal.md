# `sennit run` hung without a word when the terminal stopped its ranks

**Found by** an independent test of a86206d6, made by a model, with `stty tostop`, and with a rank that read `/dev/tty`.

**Cause.** The ranks are a background process group, and the launcher did not look for stopped children.

**Fix.** Under `tostop` the ranks ignore SIGTTOU, so they can write. If the terminal stops a rank all the same, the launcher says why and ends the job.

**Test.** The scenario of this name.

**Rejected.** Ignoring SIGTTIN too would give most readers an error, but a prompt that raises that signal and tries again would spin.

**What is left.** With 16 ranks that read `/dev/tty` at once, one of three runs still hung. That is not traced, but a rank may be stopped before its `exec`, while the launcher waits for that. The scenario has one rank, lacks the check's control that reads `/dev/tty`, and allows 30 s in place of 15.
