# A `return` from within `with sennit.join(survive=True)` hangs the job

**Found by** the author of [the table of ways to leave](../ways-of-leaving.md). The rank waits in `finish` for others that wait for it.

**Cause.** `__exit__` cannot tell `return 1` from the end of the block. Unlike C++'s destructor, it also left the endpoints open.

**Fix.** A rank with one thread and no call under way can make no more collectives, so it closes its groups first. If it has no region and nothing pending, it closes its endpoint too. Those who wait for it then fail.

**What is left, and why.** A region, a request or a thread may still serve a correct program, as `python_with_serves_until_finish` shows. A receive from any peer may be meant for a third rank.
C++ resolves that by leaving `finish` to the exit. Here the code after the block would then run before the others are done, and the interpreter would free the regions. That would turn a hang of a failed job into a wrong answer of a correct one.

**Tests.** `python_return_from_with_tells_nobody`. The scenario of this page's name is an expected failure.
