# Notice that reached a loader's workers crashed their ranks

Found by an independent test of c69290e7, made by a model. The ranks ended with status 1.

**Cause.** A forked child ended on the signal, whoever had sent it. PyTorch's workers also have a handler of their own for `TERM`.

**Fix.** A forked child ends only if its parent or its rank has sent the signal, or the rank is gone. In any job that Python has joined, a loader's workers start with the signal blocked, and then get a handler that obeys only their rank.

**Test.** The scenarios `notice_kills_forked_workers`, `term_kills_own_loaders_workers` and of this name.

**Cost.** Others cannot end such a child by that signal. A fork server's worker is protected only once it has started.

**The first fix** wrapped torch's loader only under `survive`. Now `join` wraps the start of `multiprocessing`'s processes if the job has a signal for notice, which also serves a program that imports torch later.
