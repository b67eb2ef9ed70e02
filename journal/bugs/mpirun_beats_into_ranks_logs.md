# `sennit mpirun`'s heartbeats fill the ranks' own logs

**Found by** a model that tested 0884e05c.

**How it showed.** With `--output-filename`, each rank's log has about 14 lines of announcements, and gains two each second after `MPI_Finalize`. c69290e7 wrote one.

**Cause.** A rank's witness reports through standard error, which mpirun copies to the files before the relay filters it.

**State.** It is open. Standard error is the only channel that every launcher gives a rank.

**A fix that was undone.** In 58adce67 the witnesses gave no signs of life if Open MPI was asked for such files. A model that tested it found two worse bugs. A machine that was lost after `MPI_Finalize` held the job until `mpirun`'s keepalives failed, which by its manual takes eight minutes. And a finalized rank that was still saving could be killed after another rank's error.

**Rejected.** To clean the files afterwards would rewrite users' logs, and miss those on other machines. A port of the command's own would need an opening in firewalls.

**Test.** The scenario of this name is an expected failure.
