# One rank's `return 1` ended its readers, and the checkpoint with them

**Found by** an independent test of c69290e7, made by a model. The readers got `bad_key`, which is no `PeerFailed`, and exited. Their restarts got `data_lost`.

**Cause.** A region is destroyed before its job. Without `survive`, only an exception made that count as a failure.

**Fix.** The refusal waits until the owner goes on or leaves. See [the ways of leaving](../ways-of-leaving.md).

**Test.** The scenario `return_1_gives_readers_bad_key`.

**Cost.** A stale key's error may come 4 s later. Each wait and each pass has one more branch.
