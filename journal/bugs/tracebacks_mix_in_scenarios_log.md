# Two ranks' tracebacks mixed within a line, and failed a scenario

**Found by** a run of CI.

**How it showed.** `recover_waits_for_rank_that_failed_for_good` did not find its message twice. Another rank's carets stood within one.

**Cause.** The environment had `PYTHONUNBUFFERED`, with which Python writes a traceback in pieces.

**Fix.** `tests/scenario/sitecustomize.py` gives every scenario's Python its usual buffering of errors by lines. No scenario has changed.

**Test.** That scenario, though it shows this only rarely.
