# A rank's helper wrote over the rank's record

**How it showed.** Each rank of a job with `survive` first ran a helper through `subprocess.run`, as a job of its own: with `SENNIT_JOB_RANK=0` and `SENNIT_JOB_SIZE=1`. The ranks then took themselves for restarts,
and waited 8.5 s in `join` for a running job. With a shorter timeout they could not have joined.

**Found by** [a reviewer](review-next-jobs.md) from reading, and reproduced by [another](review-record-and-stall.md). For a helper that inherits no descriptors, the fix for [wrapped_rank_joins_last_job](wrapped_rank_joins_last_job.md) had caused it.

**Cause.** The helper inherited `SENNIT_JOB_RECORD`, and nothing there said whose record it was.

**Fix.** The variable ends in the rank and the size for which it was made. A process that has others leaves the record alone.

**Test.** `Launch.AChildThatIsGivenAnotherRankOrSizeHasNoRecord`.

**Cost.** A wrapper that renumbers the ranks of `sennit run` leaves them without records. A helper that keeps the rank and the size still counts as that rank, like any program behind a wrapper.
