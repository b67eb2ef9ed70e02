# Rare failures of tests

## The problem

Two whole runs of CI in a row failed, in one and two of 6,100 tests, although each of those tests had passed in every earlier run. A whole run takes over half an hour and tries each test once, so it finds a failure of one in twenty too slowly.

## The method

The tests of real processes were run over and over in a shuffled order, with as much measured load as there were cores, where CI leaves a third of the cores free. Tests that were new since 9eaccee6 got over half of that room.
Every failure's output was kept and traced. No test is retried, and none was disabled.

## What it found

| test | how often | cause | mend |
|---|---|---|---|
| `chained_leavers` | once in CI, and once in its first few runs here | A spare left on notice at the moment when the job called it. The members' `restore` then threw `PeerFailed`, as it should, and the test's program did not recover. | The program recovers. The test's verdicts are unchanged. |
| `chained_leavers` | once in the same runs | **The library.** Two members got notice just after `should_resize`, and had the only copies of a part. They were no heirs, and would hand their files on only in the next `resize`. The first leaver waited 8.5 s for those files, and then said to keep its disk. Nothing was lost. | A rank with late notice hands its files on while it waits in `resize`. `leaver_awaits_files_of_later_leaver` forces the order. |

For the second I also weighed ending the `resize` without dismissing anybody. That costs a recovery, and would break the rule that the ranks which `should_resize` has found do leave.
My first two versions of its test passed without the mend, since `restore` had put a copy on the first leaver's own disk, or `resize` on one that stayed.

Two more came from running the tests in a network of their own, which CI does not do.

| test | cause | mend |
|---|---|---|
| `head_node_under_other_mpis`, under MPICH | The test did not choose MPICH's libfabric module, so it had run over UCX and shown nothing. Over Sennit it failed every time. **The library** knew only the older name of the variable in which MPICH's launcher names the host, and so a head node took its outward adapter. | The test chooses the module, and the library reads `PMI_HOSTNAME`. |
| both cases of that test, once and at the same moment | The launcher found "no route to host" after 3 s, while hundreds of other namespaces came and went. The likely cause is that the kernel had not yet started the switch's ports, which it does from a queue that all namespaces share. That was not proven. | `netlab up` returns only once the ports forward. |

Of 3,478 such runs outside MPI and PyTorch, five failed. Three were `chained_leavers` before its mends, and one was the test under MPICH. **The fifth is not traced.** In `silent_team_holds_up_first_flush` a flush took 14.1 s, where 10 are allowed.
The machine's load average was near 1,000, and two ranks had suspected the silent one, but the flushing rank had not. In 48 further runs that flush took 9.0 to 9.9 s. In 111 on cores that were more crowded still it took up to 11.3 s, and in turns the build before these changes was as slow as this one.

## MPI, libfabric and Slurm

These tests ran in a shuffled order on four cores, with 1.5 to 2.5 times as much measured load as that. In one pass over all 369 tests of real processes, other programs also took all four cores for 0.2 to 0.9 s about every 4 s. That pass found nothing.

| test | how often | cause | mend |
|---|---|---|---|
| `ulfm_job_without_survivors_succeeds` | once in CI | **The plug-in.** [A rank that had been given up went on alone](bugs/ulfm_woken_rank_goes_on_alone.md). | It calls the roll first. The test is unchanged, and a new one forces the order. |
| `requeued_job_begins_no_new_history` | once in about 190 runs of Slurm's tests | **Not proven.** A slurmd of 22.05.8 died within 25 ms of being asked to launch the guards' step and the program's at once, just after a requeue. Its log has only the first request, and the kernel's log had been overwritten. About 480 requeues and 150 other rounds, each with two or four steps at once on four nodes, did not repeat it. | `sennit batch` starts the program only once the guards run. If this comes back, run slurmd with `-D` and keep its status. |
| nine launches of MPI jobs | while the machine's load average was in the thousands | The launcher's own TCP found no route, as above. Right after `netlab up`, a port was seen not to forward yet in 1 of 25 labs. | The same. |
| two tests that choose Open MPI's TCP | always, in a network that has only loopback | Open MPI leaves loopback out. | They allow loopback or shared memory. |

Reading the scenarios found orders that only a sleep gave, though none was seen to fail. A file, a lock or the process's state now forces each, and the verdicts are unchanged.

- A silent rank must have left its last collective before the call that it is to leave unanswered, or it answers that call.
- The target of `ulfm_window_calls_succeed_at_dead_rank` must be dead, and the sender of `mpi_ssend_answer_segfaults` stopped.
- The adapter of `mpi_job_on_second_adapter_never_ends` must be unplugged before the job's three seconds are over.
- `mpirun_confirms_unreceived_sends` judged by a clock that a late sender started late.

Some margins remain. The faults of Slurm's farm must come within 4.5 s, while it still has work. The detour of `mpi_farm_outlasts_lost_worker` passed with a cut of 17 s, where the test has 13.

A model that did not write that mend tried to lose data by it. The two ranks with late notice stayed for another epoch, in which the job saved and flushed. When they then left with their disks, the last machine restored that version.
When the job was killed instead, each pair of its three disks restored it. Each single disk was refused, also beside the first leaver's emptied one, and no job got an older version.
`follow_notice` could already hand a disk on and then stay, and `hand_over_tokens` allows for a job that calls its roll meanwhile.
