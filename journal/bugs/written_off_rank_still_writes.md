# What happened

In a job that survives failures, a rank was paused and written off. It woke after the others' `recover` had returned, and wrote into a survivor's memory through an endpoint that the survivor had opened beside the job's.

**Cause.** Only the epoch's key kept a lost rank out, and a recovery moves only the job's own endpoints to the next epoch.

**Fix.** A rank that enters an epoch adds the incarnations of those that it has lost to the process's list of replaced ones. A monitor now has an incarnation of its own, so that a rank that was written off is still told by the others' monitors.

**Test.** The scenario `written_off_rank_still_writes`.

**Cost.** About 48 bytes for each lost rank, for good.

A replacement [learns those that were lost before it joined](replacement_serves_earlier_loss.md) from the view.
