# `sennit mpirun`'s heartbeats fill the ranks' own logs

**Found by** a model that tested 0884e05c.

**How it showed.** With `--output-filename`, each rank's log has about 14 lines of announcements, and gains two each second after `MPI_Finalize`. c69290e7 wrote one.

**Cause.** A rank's witness reports through standard error, which mpirun copies to the files before the relay filters it.

**Fix.** If Open MPI is asked for such files, the witnesses give no signs of life. A machine that is lost after `MPI_Finalize` is then found by `mpirun`'s keepalives, as at c69290e7. That costs about eight minutes in place of ten seconds, also if only an argument of the program looks like that flag.

**What remains.** The other announcements stay, since standard error is the only channel that every launcher gives a rank. Under ULFM the keepalives are off, so the signs of life stay too. That has no expected failure, because the Open MPI 5 of our tests cannot write these files even without Sennit (`PMIX_ERR_EXISTS`).

**Rejected.** To clean the files afterwards would rewrite users' logs, and miss those on other machines. A port of the command's own would need an opening in firewalls.

**Tests.** The scenario of this name, `job_with_logs_fails_for_machine_lost_after_finalize`, and `SennitMpirun.StopsSignsOfLifeOnlyIfTheyWouldFillLogsAndMpirunSendsKeepalives`.
