# Without `survive`, one rank's exception during a save still ended all the others

**How it showed.** Under `sennit run --restart`, one rank threw or returned between `begin_save` and `end_save`. The others got `canceled`, which is no `PeerFailed`, and exited. The checkpoint was lost, where killing the rank cost nothing.
**Found by** a reviewer of [the fix for surviving jobs](exception_amid_save_kills_survivors.md).

**Cause.** The checkpoint is destroyed before the job, and aborted its group.

**Fix.** A checkpoint that is destroyed with a save begun fails its group with `peer_closed`, which the others would have got if the job had ended first.

**Test.** The scenario `exception_amid_save_kills_plain_job`.

**Cost.** If that rank lives on, the others get a `PeerFailed` for which no restart comes. `Checkpoint::abort` first gives them `canceled`, as a want of memory or an exception from `on_wait` inside the call still does in such a job, which is [open](failed_call_kills_plain_job.md).
