# With `tcp`, `sennit doctor` passes a path that drops large packets, and one with 20% loss

**Found by** a model that tested the fixes of the tools in ed51787c. Both doctors exited with 0, where with `udp` they name the problem.

**Cause.** The provider changes to small segments within the check's 10 s, and loss is not measured over TCP.

**Fix.** None has been tried.

**Test.** The expected failure `doctor_passes_bad_links_over_tcp`.
