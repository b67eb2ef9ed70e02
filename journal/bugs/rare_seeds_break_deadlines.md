# Four fresh seeds have a stuck send, a late error or a needless failure

**Found by** a sweep of 271,722 fresh seeds, of which about two thirds were of `sennit sim faults`. None lost data or gave a wrong answer.

**How it showed.**

| seed | alarm |
|---|---|
| 1731058619 | An empty send is stuck after the faults have ended. |
| 731058769 | A send stays pending for 10.3 s without its peer. |
| 2000731058667 | A receive fails with `peer_unreachable`, without a cause. |
| 3000731071849 | So does a read. |

**Cause.** None is traced. All four fail at a7e0636c too.

**State.** They are open, and no fix was tried.

**Test.** The scenario of this name is an expected failure.
