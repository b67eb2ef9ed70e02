# An MPI job that survives a lost machine

**The problem.** A ULFM program survived a killed rank over TCP, while the plug-in ended its survivors, as it must under an MPI that would go on past a lost message. Over TCP the same program hangs
when a machine falls silent, since only the launcher reports failures.

**Which components.** `pml/cm` knows nothing of ULFM, so `sennit mpirun --with-ft` chooses `pml/ob1` over `btl/ofi` in its two-sided mode. Before 5.0.10 that component exits on any error entry, so
those versions are refused with a message.

**Who has failed.** ULFM assumes that a failed rank has stopped for good.

| option | outcome |
|---|---|
| Pass each failed operation on to Open MPI. | Rejected by reasoning. `btl/ofi` receives from any peer, so a rank that only waits never hears of a failure. And both sides of a partition would shrink and finish, with two answers. |
| Open MPI's ring of heartbeats, `mpi_ft_detector`. | Not tried. It has no quorum either. |
| Watch every rank, and declare a silent one failed only after a majority has answered a roll call. | Chosen. `mpi/failure_detector.hpp` has the rules. It costs a session for each pair of ranks. |

**Wrong guesses.**

- We took it that the library would prove a killed rank's exit. But an MPI job has no witness, so the network shows only silence. Open MPI knew within 10 ms from its launcher, and the program
  recovered, which hid the fault: `MPI_Finalize` waited 8.4 s for sends to the dead rank, and dead ranks counted against the majority. The detector now takes in what Open MPI knows.
- We took it that `mpirun` ends when its ranks have. Open MPI's waits for a lost machine's daemon, also after SIGTERM. MPICH's leaves the other ranks running when one exits with status 1.
  So ranks announce their start, their verdicts and their exit on standard error, and `sennit mpirun` ends the launcher once the job is over.
- Every trial ended within a minute of the cut, which hid that `mpirun` (PRRTE 3.0.14) ends any job once its TCP connection to a daemon fails. Its keepalives find that after 480 s, so
  `sennit mpirun` turns them off under ULFM. A daemon that is killed still ends the job, as it does over TCP.
- A paused rank that woke and exited made `mpirun` fail a job that had finished rightly. Taking the survivors' status was not enough: 11 of 24 runs still failed,
  because after an exit with status 1 `mpirun` ends before it has heard the last survivors. Such a rank now kills itself, and 27 of 27 runs succeeded.
- We took it that Open MPI 5 draws a key for the job, as version 4 does. It does not, so machines without a common home refused each other. `sennit mpirun` now draws one.

**Results.** The example ran on four emulated hosts that lose 1% of their packets, with Open MPI 5.0.11. The victim and the moment varied, and the checksum was compared with that of one rank without Sennit.

| fault | right answers | time until the program went on |
|---|---|---|
| A rank is killed. | 20 of 20 | 0.11 to 0.32 s |
| A machine is cut off. | 20 of 20 | 8.53 to 8.63 s |

On 7ab461e3, after bundles and lanes and on busy cores, both rows were 20 of 20 again. The program went on after 0.06 to 0.24 s, and after 8.49 to 8.76 s.

One job that ran for 520 s after the cut finished. Its twin with `mpirun`'s keepalives was ended by `mpirun`.
