# One call recovers both kinds of job

## The problem

Without `survive`, only a restart began an epoch. When a rank gave up a call, [no error was right for the others](bugs/failed_call_kills_plain_job.md): a `PeerFailed` hung them if it lived on, and any other lost the job if it died.

## Options

| option | verdict |
|---|---|
| Make every job survive, and delete the other way. | One mechanism, but any failure then revokes all operations of all ranks. A pool of workers could no longer lose one without noticing, and every job would pay two threads. |
| Let `refresh` end the epoch when it has seen a rank give up, and return that rank. | Old loops would keep working. But `refresh` is also polled by programs in which nothing is wrong, and would report restarts that never were. |
| **Let `recover` work without `survive`.** | Chosen. The caller says that it wants a new epoch. The bootstrap server begins one when all ranks have asked. |

The first version renewed only the groups, and returned at any restart. A tester broke it in three ways: a halo from before the failure matched after the rollback and gave a wrong sum, a rank that waited for a live one in `recover` hung,
and a cut of the server's machine made all ranks give up their copies. So `recover` now ends the endpoint's epoch on every rank, by the failure of a group that serves nothing else, and outwaits a silent server.

Programs now have one loop, and the collectives one rule for errors. Two mechanisms remain below it. An old loop on `refresh` at first waited for ever if a rank gave up and lived on.
It now recovers, but only if a call of its own has failed so, it has moved no message for half the peer timeout, and that rank still answers. A program that polls while it works meets none of that. That guess was later [replaced by an error](short-manual.md#a-loop-on-refresh).

A region that is closed on purpose still gives `bad_key` in such a job, since programs rely on that. One that an exception closes gives `revoked`. A rank that leaves by `return 1` while its region is read still gives `bad_key`;
the reader can call `recover` for that too.

## Counters

Two programs made the same calls and needed opposite answers: [one counts from `value`](bugs/counter_with_base_repeats_recovery.md) and must not see the old epoch's failure, and
[one keeps a running total](bugs/recovered_counter_hangs_wait.md) and must. But their thresholds differ. The counter now adds up what has been posted since the recovery, and the old failure ends only a wait for more than that.
It costs a test of a pointer in each post.

Setting counters to zero in `recover` would hang the second program. Counting the failed operations as done would report a success that never was.

## Leads that had no test

| lead | result |
|---|---|
| [A group of one ignores a revocation](bugs/review-release.md). | It cannot give a wrong answer, since its result is its own input. The scenario `revoked_group_of_one_gives_no_wrong_answer` shows that. |
| [A lost send is taken for one of the last 256 calls](bugs/review-final.md). | True by reading, and at worst a hang. It is now looked for among the calls that have begun. No test has shown the hang. |
| [`save` against a barrier of the world waits](bugs/review-release.md). | By reading, they are calls of two groups, so neither can take the other's data. It is a deadlock of the program's own. |
| [A rank that was paused in `join` waits for another job](bugs/review-release.md). | By reading, it ends at `join`'s timeout, and can join no job of another name. |
