# A commit that was cut short can stop a much later job

**Found by** an independent test of 28b7f5ce, made by a model. A job died when only one disk had committed its version. That disk sat out the next jobs, and none of those that saved had a disk with the uncommitted folder. A job with all disks is refused for two histories. Nothing is lost, and it goes on once that version is removed.

**Cause.** Only a takeover that sees the uncommitted folder puts it among [the ancestors](longer_branch_hides_earlier_one.md). Before those were stored, the version was removed once its number had been reached.

**Fix.** The rule is that a write which any disk has whole and uncommitted was never called durable by its job. A survey that finds a second history now agrees on those writes, and judges again without them. `verify` and `list` do likewise. The takeover then records them, as before.

**Cost.** The disks have the same bytes if a job on the first disk alone has restored and flushed that version, so it is then passed over too. A takeover always had that doubt. It takes a job with no disk of the one that flushed, which [no job can know](../unseen-disks.md#what-no-job-can-know), whereas the refusal needed only a crash. A version that such a job has saved still counts as a second history, and so does one that it has marked on the other disk.

**What remains.** A job that has the disk which committed, and none that shows the interruption, is still refused. Two ways were considered, and not built:

| option | why not |
|---|---|
| A job that mends leaves a note of the write on its other disks. | It shuts no running job out, so the write may yet become durable. |
| It takes the folder over instead. | A job that only reads would end the writes of a running one. |

**Test.** The scenario of this name. `unwitnessed_interruption_blocks_later_jobs` shows what remains, and is expected to fail.
