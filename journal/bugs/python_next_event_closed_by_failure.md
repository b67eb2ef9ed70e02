# After a failure in a surviving job, `next_event` raised `Closed`

The survivors caught only `PeerFailed`, as they should, and so died. `events()` ended in silence.

**Cause.** The binding took every endpoint that had stopped for a closed one.

**Fix.** It raises the endpoint's own reason.

**Tests.** The scenario `python_next_event_closed_by_failure`; `tests/bindings/python/waits.py`.

**Cost.** None.
