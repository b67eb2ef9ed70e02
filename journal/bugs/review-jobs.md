# What happened

A reviewer who had not written the code took up what was open in joining and checkpoints, and attacked the fixes that [earlier](review-membership.md) [reviews](review-bootstrap.md) had made there.

| bug | class | |
|---|---|---|
| [lost_checkpoint_taken_for_new](lost_checkpoint_taken_for_new.md) | lost data | fixed |
| [unused_checkpoint_lost_without_founders](unused_checkpoint_lost_without_founders.md) | wrong answer | fixed |
| [late_rank_joins_next_job](late_rank_joins_next_job.md), [mixed_job_takes_any_restart](mixed_job_takes_any_restart.md) | wrong answers | fixed |
| [replacement_serves_earlier_loss](replacement_serves_earlier_loss.md) | wrong answer | fixed |
| [mixed_commands_join_another_job](mixed_commands_join_another_job.md) | wrong answer | open: what is left cannot be known |
| [restart_outwaits_its_server](restart_outwaits_its_server.md) | hang | fixed |
| [A quarter of the machines](suspected-membership.md#a-quarter-of-the-machines) | slow recovery | shortened |

## Tried

- **Suspicions and restarts.** 48 surviving jobs ran on 3 to 5 machines of 1 to 3 ranks, under `sennit run` and by hand, some with mixed commands. Each saved a checkpoint with two copies, and met 7 to 24 faults in 50 s, from the moment of joining on:
  kills of ranks and of machines, pauses of either for 1 to 16 s, and cuts of a machine, of a pair, and one way. All came to an end, survivors always agreed, and no restore gave an older step.
  No rank was written off that had not been away for the whole timeout. Four jobs reported a loss, each after ranks of three machines or more had died between two restores.
  Three that were started by hand lost most of their ranks with no proof of it. The rest were told so, and the job began anew, as documented.
  16 more jobs after the change to the overlay showed nothing new.
- **Scripts.** 240 scripts of four jobs ran on three machines, with late starts, and with failures before, during and after `join`. They broke the first design of [the fix](late_rank_joins_next_job.md). With the present one no job was mixed.
  A script can stay out of step, and lose its further jobs to `join`'s timeout, if one machine gets ahead of the others by as much as that timeout.
- **The simulator.** 10,000 combined seeds from 1731400000 passed after the change to the view, and 10,000 from 1842700000 after that to the overlay.

## Limits that are right

- A rank that dies before it arrives, under a launcher that tells nobody, has sent what a slow one has. So has a root that has gone before a first start comes.
- Outside a job, `restarted` cannot tell another process at the peer's old address from a later life of the peer. The header says to use `replace` there.

## Changed tests

The changes were read. Those that were also run say so.

| test | verdict |
|---|---|
| `survival_run.cpp` | Stricter. The notice is judged after every fault, each write-off and stranding is judged, and flows are no longer mended. The two new conditions on the notice spare only a victim that is no member and a partition that divides none. |
| The write-off checker | It only adds a check. It does accept any sufficient outage of the run, and must: a proposal that was accepted in one outage can be decided long after it. |
| `tests/fuzz/bootstrap.cpp` | As strict. Its assertions are the same, and it reaches all eight kinds of request. It now varies the count of launches too. Run. |
| The tests of torch and of `survive` in the review of membership | Not checked again. |
| `bootstrap_answers_pile_up` | Right: it cannot pass with a stale format. Run. |
| The address table's limit | Right: 2 bytes for each of 8,000 ranks, and the head. It was not raised again. Run. |
| `report_test`, `registry_test` | Each old assertion has a counterpart in the new format. Run. |
| `sennit sim recovery`'s clock | Right. It starts at the first failed watch, where a suspicion used to begin. |
| `Explain.NamesTheRankThatCrashedInARealJob` | The assertion is the same, but the replacement now comes 2 s later. So a prompt one is no longer covered. That concerns a diagnosis only. |
| `short_outage_loses_checkpoint` | Its guard failed when the pause of 4 s took 5.08 s, since five runs of `netlab` lay within it. A shell that is already on the host now times the pause, and starts nothing. Beside 11 other checks on four cores it took 4.01 s. The check still fails on 0.3's code. |

The reviewer changed these, for new formats and constructors: `checkpoint_size_overflows_heap`, `bootstrap_answers_pile_up`, `procedure_test` and the fuzzer of saves.
