# What happened

A peer's window of 1,024 long reads of a sparse region made the owner probe up to 16 MiB for each as it arrived, all under the lock.

**Cause.** A read was probed on arrival, although each piece of its reply is probed again as it leaves.

**Fix.** On arrival only the range and the rights are checked. A read that fails before any of its bytes have left says `did_not_happen`. A write is
still probed ahead, since it has to arrive whole before the next can.

**Test.** `RemoteMemory.ReadsOfASparseRegionProbeNoMoreThanTheySend`.

**Cost.** A read that meets a hole in its first 16 MiB may now have moved the bytes before it, as a longer one always could.
