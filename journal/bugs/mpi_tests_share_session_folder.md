# Tests that started Open MPI 4 at the same time could hang

**Found by** a run of all tests, beside other runs on the same machine.

**How it showed.** `Launchers.MpirunUsesTheNetworkThatJoinsItsHosts` once printed nothing for 240 s.

**Cause.** Each launcher and daemon of Open MPI 4 makes `/tmp/ompi.HOST.UID`, and removes it at its end. All labs share `/tmp` and have the same host names. A daemon whose folder is removed while it starts exits without a word, and `mpirun` waits for it for ever.
Six labs that ran `mpirun true` side by side did not show this in 258 runs. With each `mkdir` delayed by 0.1 s, two of 15 runs hung and one failed. The first failure left no record, so we only infer that it had this cause.

**Fix.** Each script of a test has a folder of its own for Open MPI, as does each of the six jobs that one test starts at once. Scenarios have their own `/tmp` already.

**Other tests that counted on time.** The stencil's scenarios and four others had one to three seconds in which to strike a job before it finished. Their programs now cannot finish before the fault.
`mpi_probe_never_sees_silence` paused a rank 0.5 s after receiving its small send, and once, on crowded cores, that send failed with `session_reset`. Without the 0.5 s it did so in 6 of 12 runs, since its confirmation had not been read. The test now waits until the send is over. A first guess, that the next send came too soon after waking, did not show in 45 runs.
