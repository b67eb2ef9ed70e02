# Chains of jobs, with every fault drawn together

## The problem

The rules for [histories](rolls.md), [leavers](leavers-evidence.md) and [endings](endings.md) were written apart, and each had its own tests. Nothing showed that they hold together.
The trial `chains` of [the chaos check](../docs/internals/chaos.md) was written from the manual, before its author had read their code.

## The trial

Ten jobs follow each other on up to five machines, each with an ext4 disk of its own. The lab acts as an operator who follows the manual. Only the first job has `may_start_fresh`, and none has `may_lack_disks`.
A disk whose launcher had notice and exited with 0 is taken away, and may come back stale much later. Every other disk is kept, but about a quarter of the jobs are run without some of those.
A job draws its size, spares and teams, torn files, crashes, power cuts, and notice to any machines at once or in turn. A second checkpoint is closed or unrestored for most of the time.

An older version or "nothing saved" is never excused. An error is excused only while a disk that was to be kept is away. Twelve kinds of error are planted in each record, and the judge must find all.

| choice | why |
|---|---|
| A file is torn only if another disk has a copy. | A team on one machine has no second copy, whatever `copies` says. So this trial does not check how many copies there are, which `own_disks` does. |
| Teams wait for replacements without end, and there are too few spares for a third. | Each job then has the same two histories, and any "nothing saved" is wrong. Teams that shrink are not drawn. |
| A job that loses its whole team, while the other calls `finish`, may get `data_lost`. | The first judge forbade that, and 3 of 320 jobs met it. The manual demands it. The judge now allows it only then, and forbids a `finish` that returns without a team. |

## What it found

| commit | jobs | result |
|---|---|---|
| 9eaccee6 | 90 | All 9 chains were broken, by older versions, "nothing saved" and `data_lost`. 19 unfinished jobs had the status 0 on all launchers. This was an earlier draw, without faults amid notice. |
| 310ba754 | 311 | No wrong answer, but 4 of 32 chains were broken, by the three faults below. |
| 570dbaea with the fixes of 05899b92 | 319, from seed 3001 | No wrong byte, older version, "nothing saved", needless error or wrong status. One launcher [outlived its job](#what-is-left). |
| 2866b0b5, after the review's fixes | 320, from seed 5001 | No wrong byte, older version, "nothing saved", `data_lost`, wrong status or hang. One chain ended in a [needless refusal](#what-is-left). |

The run from seed 3001 had 159 jobs with teams, 763 notices, 471 disks given back, 184 stale returns, 145 crashes, 221 power cuts, 610 torn files and 1,146 restores from disk.
Of its jobs, 74 lacked a kept disk, 56 were refused while one was away, 94 finished and 102 had the status 75. The judge found all 12 planted errors in each of the 31 whole chains.
An earlier run of 320 jobs from seed 2001, before copies said whether they are flushed, had no violation.

1. **An heir's notice lost a leaver's token** (seed 1007, and probably 1024). The leaver had removed it, and the heir then refused it. All machines exited with 75 and kept their disks, yet every later job was refused.
   A token now goes back unless it was sent, and the heir takes one that was sent whatever its notice. Leaving it on both disks would let two jobs have a quorum. The scenario is `heirs_notice_loses_leavers_token`.
2. **A restore counted while a token was moving** (seed 1009), and was refused. It now waits for lenders with notice, and counts again. That alone did not help, since the survey listed its own disk before it waited. The scenario is `restore_misses_moving_token`.
3. **A replacement that had not restored waited for ever after its notice** (seed 1017), since it could not know that the checkpoint was flushed. I first let it go if it had no copy. Under load its scenario then failed, because another leaver had handed it some.
   A copy now says whether it is flushed. The scenario is `empty_replacement_outstays_notice`.

## What is left

In job 8 of seed 3025, all members were killed together with a spare. The spare's restart never learned that the job was gone. Its `join` timed out after the trial's 60 s, and `sennit run` restarted it again.
So the launcher would have stayed for one timeout for each restart, and the trial reported a hang. No data was at risk. Only members wrote a record for their restarts, so a spare's restart knew nobody to ask. A spare now writes one too: see the scenario `restarted_spare_outlives_killed_job`.

A crash or power cut between a token's removal and its arrival still loses it. The next job may then need `may_lack_disks`, and the trial would report that.
Closing the gap takes two half tokens that count only together, and so a change of the format and of the model.
In the chain of seed 5011 a job with every kept disk found one of its two tokens, and asked for `may_lack_disks`. That fits this gap, but the record was not kept, and a second run of that seed had no violation.
A roll call does not wait for a moving token, so a `flush` could fail once. No run has shown that.
