# A branch removed the version that it had missed, once it had reached its number

**Found by** a review of the fixes to c69290e7, made by a model. A job with a stale disk went on from an older version. Once it had reached the number of the durable one that it missed, a later job with all disks removed that with no error.

**Cause.** The rule is that nothing is passed over or removed unless it is shown to be an ancestor. Three places guessed that from numbers: the survey, a write, and a lender that tidies its marks. The last did not even compare [histories](longer_history_hides_earlier_one.md), as a model's reading of a86206d6 found.

**Fix.** [Format 3](../../docs/internals/checkpoint-format.md#ancestors) stores each version's ancestors, with one entry for each job. All three places and `sennit checkpoint` ask `Ancestry`. That replaced the hash of one interrupted write, and a write's exceptions for claims and marks.

| option | verdict |
|---|---|
| Take equal numbers for a fork too. | A job that writes a restored version anew gives it the same number. It also fails one save later. |
| Remove only what the job itself has restored or written. | Each disk that sits out one job would keep a version for good. |
| Keep the ancestors in the claim, or in the mark. | The next job removes a claim before it commits, and a mark is made only after the commit. |
| Keep them in a file beside the parts. | Chosen. The rename that commits the version commits that too, and a backup has it. |
| Drop the histories' bits and the comparison of numbers. | They stay. They are all that a lone mark or an earlier format offers, and they protect a version that was reported lost and turns up again. |

**Cost.** Each disk writes and syncs one more file for each version, of 48 bytes for each earlier job. A survey reads it, and has up to two more votes.

**Limits.** Branches that an earlier release wrote have no record, so they are still judged by their names. So is a version whose record is missing on every disk. A record that cannot be read is an error, and [a damaged one](verify_passes_damaged_ancestors.md) covers nothing.

**Tests.** The scenario of this name, `mark_replaces_other_historys_mark`, `ancestry_outlives_ranks_and_disks` and `sample_with_ancestors_is_restored`.
