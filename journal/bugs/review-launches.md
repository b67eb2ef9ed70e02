# What happened

A reviewer who had not written the code attacked [the later fixes in joining and checkpoints](review-jobs.md).

| bug | class | |
|---|---|---|
| [first_saves_share_mark](first_saves_share_mark.md) | lost data, not reported | fixed |
| A first save that was dropped stayed missed: on the same page | wrong answer | fixed |
| [unrelated_counts_refuse_job](unrelated_counts_refuse_job.md) | correct jobs refused or kept waiting, for good | fixed |
| [new_checkpoint_taken_for_lost](new_checkpoint_taken_for_lost.md) | wrong answer | open: it cannot be known |

The first three came with those fixes. A peer's view is now also refused if it has more former members than a view keeps, or a command for a slot beyond the job.

## Tried

- **Ordinary launches.** A new machine, a root that has lost its /tmp, a machine that returns, a launch that failed on one machine alone, and a command that is corrected on both. All were refused; see above.
  A job of one command starts whatever the counts. Namespaces that share /tmp have counts of their own. Slurm's steps and torchrun's run ids are not counted; that was only read.
- **Scripts.** 60 scripts of four jobs of mixed commands ran on three machines, with late starts and with failures before, during and after `join`. In three of four, one machine was new to a root that had had jobs. No job was mixed.
- **Marks.** 120 jobs of two or three ranks made, saved, restored and destroyed checkpoints at random through nine replacements, with `recover` and with `refresh`. A model judged 3,244 answers.
  It differed for one seed, and was wrong: the last rank to know a checkpoint had destroyed it and been killed before it could tell anybody.
- **The ring's new edge, a restart without a server, and the former members** were read, and their tests run. Nothing was found.

## What counting still refuses

These have the very history of a script whose first job has failed, and concern only jobs of mixed commands. A name for the job avoids them all.

- A command is corrected on only some machines. The others must be started again.
- One machine loses its /tmp at each launch, and the root's has had another command fail since its last job.

A command that is mistyped on one machine also fails the waiting ranks after 11 s, as a crash there does.

[The proof for ranks that are started by hand](mixed_commands_join_another_job.md) holds. It did not cover a rank that has loaded the library, so that was tried and added.

## Changed tests

| test | verdict |
|---|---|
| `short_outage_loses_checkpoint` | As strict: the same pause, at the same moment, under the same guard. It fails on the code from before its fix. |
| `mixed_commands_join_another_job` | Right. Its old trial is in `late_rank_joins_next_job`, which demands more, and fails in 7 of 8 trials on the code from before its fix. |
| `unused_checkpoint_lost_without_founders` | Stricter: the old trial and six more. It fails on the code from before its fix. |
| `checkpoint_size_overflows_heap`, `bootstrap_answers_pile_up` | Only their formats changed, and each has a control that fails with a stale one. |
| `procedure_test`, `report_test`, the simulator's checkpoints | New constructors and fields. No assertion is weaker. |
| The fuzzers `saves` and `bootstrap` | The first has lost an excuse, and the second varies more. Run. |
| `job_script`'s address | Right. Some of those scripts fail on one machine on purpose, so an earlier one at the same root would be part of their history. Scripts that run at once still differ by process id. |

The reviewer changed three for new formats, and no assertion: a word in `checkpoint_size_overflows_heap`, a cast in the fuzzer `bootstrap`, and the failures of the launch that is ahead in `RegistryTest.TakesAnotherCommandOnly*`.
