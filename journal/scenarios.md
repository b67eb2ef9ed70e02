# The reproductions of bugs become scenarios

**The problem.** `tests/bugs` had 369 folders. 141 of them compiled as they ran, most repeated each other's plumbing, and each held four cores, even while it slept through a timeout.

**The choice.** Each is now a row of a [table beside its component](../docs/internals/scenarios.md), under its old name, and up to four share four cores. 333 of the cases took 4,200 s in all, and only 530 s of processor time,
not counting processes that were killed. Those that ran in the simulator still do. No trial with real processes was turned into a simulation, since that would no longer try the kernel's sockets, signals and exits.

## The first run

It ran sixteen cases at a time on four cores, four times as many as ctest allows, and 11 of the 333 failed.

| scenario | cause | what was done |
|---|---|---|
| `leaver_is_blamed`, two cases | Another rank's abort is now `revoked`, which is a `PeerFailed`. | It accepts that code, if the text names the rank that threw. |
| `checkpoint_size_overflows_heap` | Names have made a save's opening longer. | The hand-made save has the new layout. |
| `notice_code_is_trusted` | A wrong guess that its control would now see `revoked`. | The old control is back. |
| `early_halt_hangs_joining_rank` | The test crashed, since its victim took over 2 s to start. | The 2 s count from the victim's start. |
| `python_thread_amid_recover`, `python_next_write_races_loop` | They ran out of time. With four cores they take 21 s and 2 s. | They have four cores, as they had before. |
| `held_message_starves`, three cases | Its set-up did not fill the receiver's room in time. | It has a core for each of its two processes. |
| `bootstrap_answers_pile_up`, with absent endpoints | The launcher grew by 64 MB after 1,080 requests, which is the limit. On idle cores it grew by 46 MB after 270. | Nothing. **The growth may have no bound.** |

In that run one job of `early_halt_hangs_joining_rank` also lasted until its limit of 55 s, which neither the old check nor the new one counts as a failure. Six further jobs took 13 s each. The cause is not known.

## Precompiled headers

CI takes over 20 minutes, and compiles the library six times. So a precompiled header of the standard library and fmt was tried on a dozen files, with gmock or CLI11 where they are used, by g++ and by clang under the sanitizers.
It saved 22% of the processor time in `src`, and 19 to 26% in the tests. In the commands it cost 4 to 30% more, since many of them do not need CLI11. Most of the time goes to optimizing. That cannot bring CI to 15 minutes, and it would keep ccache from caching, so it was left out.
