# A check of changed tests

By a reviewer who had written neither the tests nor the fixes. Where it says that a test fails, that was run against a copy of the build with one fix taken out.

## Found

| bug | | |
|---|---|---|
| [torch_wrapped_file_stores_mix](torch_wrapped_file_stores_mix.md) | The new check of `torch_unnamed_stores_mix` wraps only a `TCPStore`. With a `FileStore`, the attack works. | fixed later |
| [python_counted_receive_passes_older](python_counted_receive_passes_older.md) | api.md had made an exception of it. | fixed later |
| [python_late_signal_reorders](python_late_signal_reorders.md) | Only the journal told of it. | fixed later |

## The chaos worker's replacements

They were made to set `SENNIT_JOB_RESTARTS` when [mixed_job_takes_any_restart](mixed_job_takes_any_restart.md) was fixed. This verdict is by reading.

- **The old test was not wrong.** In 0.3 a replacement was "the same program, started with the rank" of the lost one, whatever its arguments. The fix has narrowed that, and the two fault tests showed what users will meet: such a replacement now times out.
- **The system could not have been changed instead.** The stranger in that bug's check is the same program, with the same rank and root, and another argument. So is a replacement with another `--seed`. One of the two must say what it is.
  To take both is a wrong answer, and to take neither is an error. So the fix stays, and this is its cost in availability. The changelog and recovery.md have it.
- **It is as strict in its faults, workload, limits and verdicts, but it takes another path.** With the variable, no command is compared. So the chaos trials no longer have a replacement that is known by its command alone, which is the default for ranks
  started by hand. The scenario `mixed_job_takes_any_restart` has one, but without those faults. Passing each life's seed outside its arguments would have kept that path.

That has since been done: the seed is in `CHAOS_SEED`, and the replacements no longer set `SENNIT_JOB_RESTARTS`.

## torch's stores, and the lease

[review-values](review-values.md) changed these. All pass.

| test | why it changed | verdict | it fails if |
|---|---|---|---|
| `torch_takes_strangers_key` | Its control assumed the stores' names, which have gone. | As strict. The stranger can do more, and the verdicts are the same. | a rank takes the key from the store |
| `torch_rank_led_to_other_job` | The same. The altered name has nothing left to alter. | As strict. It now demands the refusal by the mark, and that neither job goes on. Its stranger is a second user, as it must be: one with the victim's user id can read the key file. | there is no mark; there is no file beside the store's; that file's owner is not checked |
| `torch_unnamed_stores_mix` | The bug was fixed. | Stricter: the old one passed on any failure of the victim. But it misses the case above. | there is no mark; there is no file beside the store's |
| The lease on the count of launches | It demanded that nothing be counted, which was [itself a bug](stranger_stops_count_of_launches.md). | Stricter, with the same limit of 20 s. | the file is opened without `O_NONBLOCK` |

## Attacks that know formats by hand

All three pass, with their old limits, and still attack.

| check | what shows that it fits today's format | it fails if |
|---|---|---|
| `checkpoint_size_overflows_heap` | Its honest save succeeds. The opening has 14 words, and word 12 is the size. | that word is not bounded: `save` runs away |
| `bootstrap_answers_pile_up` | Each of 10,000 requests draws the refusal that it asks for. | three times as much may be owed: 109 MB, against 42 and a limit of 64 |
| `notices_grow_without_bound` | Two million notices are bounced. | early failures are not bounded: 195 MB, against 4 and a limit of 32 |

The last one's control, with a single group, stops after 100 notices, since bounces for one group replace each other. So it says little. The verdict does not rest on it.

## The two limits of Python's order

[review-receives](review-receives.md) names them. Both were reproduced.

- **The sentence on counters weakens a promise:** that messages match in the order sent, also when a receive is given up. It does not weaken the documents of 0.3, which had the same exception for all receives that run at once.
  But that exception was itself a bug, and this is what is left of it. Its reason, that the program may have read the message, does not hold for one that has looked at nothing.
- **A signal after the last look** breaks what api.md says now: that an interrupted wait is as if it had never been posted, also on several threads.
