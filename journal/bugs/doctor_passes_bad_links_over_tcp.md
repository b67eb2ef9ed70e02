# With `tcp`, `sennit doctor` passes a path that drops large packets, and one with 20% loss

**Found by** a model that tested the fixes of the tools in ed51787c. Both doctors exited with 0, where with `udp` they name the problem.

**Cause.** The provider changes to small segments within the check's 10 s, and loss is not measured over TCP.

**Fix.** The doctor reads the kernel's account of its connection: the segments that were sent again, and whether they shrank although no router asked for that. The survey had skipped both over TCP. It now tries each pair from both ends, which `survey_passes_bad_links_over_tcp` tests.

**Test.** The scenario `doctor_passes_bad_links_over_tcp`.
