# What happened

Three faults of [the suspended domain](slow_exit_serves_freed_memory.md) hit programs that had freed nothing.

| how it showed | cause | fix |
|---|---|---|
| A handler joined a thread that had long been waiting for a message. The message never completed, and the exit hung. | Such a thread leaves the passes to the progress thread, and so did not count as being in the library. | During an exit every waiting thread says each 10 ms that it is there. A domain whose hold has run out is then served, and not suspended. |
| A handler waited in a barrier, before which a peer used a region and a receive of another domain. The read failed, and the send hung. | Each domain saw only its own callers. | The same. |
| Once a message had been parked, a job used a whole core until its exit was over. | Parking wakes all counters, and the collectives' thread never read the one that tells it to stop. | It reads it. |

**Test.** The scenario `exit_handler_waits_for_ever`.

**Cost.** In the first two cases peers wait for half of the peer timeout. To serve them at once would serve the freed memory of every short exit that has an idle thread in the library.
After that time, and for a thirty-second of the timeout after the wait, they are cases of [exit_serves_freed_memory_in_calls](exit_serves_freed_memory_in_calls.md).
