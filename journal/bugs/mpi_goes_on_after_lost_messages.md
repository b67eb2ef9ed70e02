# What happened

After a pause of 13 s an MPI job lost nine messages, received later ones in their place, and could exit with 0.

**Cause.** An inject's failure was only an entry in a queue that Open MPI need not read, while later sends opened a new session. Open MPI also ignores the failure of an `MPI_Bsend`, and what `fi_close` returns.

**Fix.** For a domain that an MPI library opened, the endpoint refuses every send once one has failed with its session (`halts_at_lost_message`). That is in the core, under the lock, since the progress thread
may end a session at any time. The plug-in ends the process with status 1 when it next reads the queue, which closing does too. A statically linked MPI [needs a variable](static_mpi_goes_on.md).

**Tests.** The scenario `mpi_goes_on_after_lost_messages`; `SennitMpirun.AJobNeitherGoesOnNorSucceedsAfterALostMessage`, in both modes; `Adoption.AHaltedSenderSendsNothingPastALostMessage`.

**Cost.** A program with `MPI_ERRORS_RETURN` can no longer go on after a send to a dead rank.
