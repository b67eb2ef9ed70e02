# Answers within a machine made its port seem blocked

**Found by** the scenario `large_job_spares_silent_server`, after 2c0167d7. A machine sent a silent server 75 packets, where 70 are allowed.

**Cause.** Echoes between the ranks and their launcher counted as answers to the machine. So the launcher's port, whose pings to the server got none, lost its lease and pinged at the fastest pace.

**Fix.** Only an answer from another machine can show that a ping to another machine should have been answered.

**Test.** That scenario, unchanged.
