# Notice that reached a loader's workers crashed their ranks

**Found by** an independent test of c69290e7, made by a model. The ranks ended with status 1.

**Cause:** A forked child ended on the signal, whoever had sent it.

**Fix:** It does so only if its parent or its rank has sent it, or the rank is gone. PyTorch's workers have their own handler for `TERM`, which this does not change.

**Test:** the scenario `notice_kills_forked_workers`.

**Cost:** Others cannot end such a child by that signal.
