# What happened

A reviewer who had not written the code attacked joining and `sennit run`. Each bug below had a test that failed before its fix.

| found | class | |
|---|---|---|
| [next_job_joins_after_abrupt_exit](next_job_joins_after_abrupt_exit.md), which was open | wrong answer | fixed |
| [next_job_stands_in_for_missing_rank](next_job_stands_in_for_missing_rank.md) | wrong answer | fixed |
| [end_report_keeps_memory_open](end_report_keeps_memory_open.md) | wrong answer | fixed |
| [mixed_commands_join_another_job](mixed_commands_join_another_job.md) | wrong answer | open |
| [newcomer_waits_for_dead_job](newcomer_waits_for_dead_job.md), [rank_outwaits_dead_root](rank_outwaits_dead_root.md), [failed_root_tells_no_latecomer](failed_root_tells_no_latecomer.md) | hangs | fixed |
| [relaunch_comes_too_late](relaunch_comes_too_late.md), [paused_rank_finds_server_gone](paused_rank_finds_server_gone.md) | a correct start fails | fixed |

**What cannot be known.** A rank that dies before it arrives, under a launcher that tells nobody, has sent nothing, just as a slow one has. The same holds for a root that has gone before a rank comes. Both still cost `join`'s timeout.

**Other trials.** On three machines every rank of a surviving job was killed at a random moment, and the job was restarted by rank, by machine, and by hand. In one of ten trials of `--restart` with all ranks dead,
the first machine gave up before the others had asked it, and they waited for a new root. 200 waiting ranks cost the server 1.5 % of a core, or 150 µs for each repeat. The library's other threads were only read for escaping exceptions, which found none.
The tests of joining, of deaths and of other jobs passed three times over on two busy cores.

**Changed tests.**

- `bootstrap_answers_pile_up`: needed for the format, and stricter. It fails when the mailbox's two bounds are taken out.
- `Explain.NamesTheRankThatCrashedInARealJob`: accepted. The assertion is the same, and the earlier version did take the library's own peer numbers for ranks. With a prompt replacement, `sennit explain` names no survivor that saw the crash.
- The address table's limit: it grew by the new port's 2 bytes for each of 8,000 ranks, and by 100 for the head. It is as tight as before.
- The registry's and the messages' tests: every old assertion has a counterpart. A replacement must now get a notice and no table, where it got a refusal.
- The bootstrap fuzzer: it keeps its checks and reaches all kinds of request. The reviewer made it vary how the job is named.
