# A Python thread that used the job during another's `recover` crashed the process

Heartbeat threads caused a segmentation fault within some hundred recoveries.

**Cause.** `recover` frees the endpoint, the address vector and the world, without the GIL.

**Fix.** Every call that uses them holds an `InUse`. `recover` revokes the epoch, refuses new calls with `revoked`, and waits for the others to end. Meanwhile `rank`, `size` and `epoch` keep their old values.

**Tests.** The scenario `python_thread_amid_recover`; `tests/bindings/python/beside_recover.py`.

**Cost.** Two atomic instructions for each call.
