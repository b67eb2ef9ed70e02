# What happened

`std::bad_alloc` on the monitor's thread aborted the process.

**Cause.** Nothing caught it.

**Fix.** The membership may be in any state then, so the rank leaves the job. The monitor's endpoint is aborted, the epoch ends, and `join`, `recover` and `finish` throw `out_of_resources`.
The same follows if the monitor's endpoint has itself stopped for lack of memory, which would have left `recover` waiting for ever.

The reproduction then still aborted now and then, on the progress thread. An endpoint that stops wakes its sleeping peers in shared memory from a destructor, and formatted their doorbells' names on the heap. It no longer does.

**Tests.** `OneRankOutOfMemory.LeavesTheJobIfItsMonitorRunsOut`, and the reproduction. **Cost.** None.
