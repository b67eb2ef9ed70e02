# An old life still delivered if its successor had not answered when the program told of the restart

**How it showed.** The program called `restarted` with the peer's old address, where no session was open. The successor came there later. The old life had given the address up, but still ran, and delivered from another endpoint with the same incarnation.

**Found by** [a reviewer](review-lives.md), from reading.

**Cause.** A peer that keeps its address may not have restarted after all, so `restarted` lists its incarnations only if another answers there. Without an answer it forgot them.

**Fix.** The address vector keeps them until the next session at the peer's address, also if `replace` has moved it, and then lists all but the one that is met. `may_have_restarted` keeps none.
That happens under one domain's lock, where no other may be taken. So it raises a counter, and every domain that finds this changed ends its sessions with them before it reads on.

**Tests.** `Replaced.OneThatHadLeftItsAddress*` and `Replaced.OneThatWasSaidToRestartInPlace*`. `Replaced.OneThatHasNotRestartedAfterAll*` and `Replaced.OneThatWasOnlySuspected*` show that nobody else is refused.
The model in `tests/faults/lives_test.cpp` expected such a life to be served, and now expects it to be refused.

**Cost.** One atomic load in each pass of progress.

**Limit.** Until a successor is met, nothing shows that there is one, and the old life is served.

**An attempt that failed.** At first `may_have_restarted` kept them too, and `replace` left them at the old address. A peer that had only moved was then refused for good once a stranger took its old port.
