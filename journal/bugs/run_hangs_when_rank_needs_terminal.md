# `sennit run` hung without a word when the terminal stopped its ranks

**Found by** an independent test of a86206d6, made by a model, with `stty tostop`, and with a rank that read `/dev/tty`.

**Cause.** The ranks are a background process group, and the launcher did not look for stopped children.

**Fix.** Under `tostop` the ranks ignore SIGTTOU, so they can write. If the terminal stops a rank all the same, the launcher says why and ends the job.

**Test.** The scenario of this name.

**Rejected.** Ignoring SIGTTIN too would give most readers an error, but a prompt that raises that signal and tries again would spin.

**The first fix was not enough.** With 16 ranks that read at once, one of three runs still hung. The terminal stops the whole group, and so could stop a rank before its `exec`, for which the launcher was waiting. Such a child now catches both signals until `exec` resets that.
The launcher also looked only at one stopped child, which need not be a rank. It now looks at all ranks. The scenario draws each start out with a long `PATH`, and without the handlers hung in four of four runs.
