# Over IPv6, `fi_av_insert` refused a closed peer's name the second time

A model that tested 5f690077 gave it as a lead. It needs an inject of that peer which still waits for its receive.

**Cause.** An IPv6 name held an incarnation only if its client chose keys. Without one, a second insertion says that the peer has restarted, and the waiting message made that ambiguous.

**Fix.** An endpoint on a port of the kernel's choice names its incarnation in both IP versions.

**Test.** `Incarnations.InsertingTheNameOfAClosedSenderAgainKeepsItsInjectsOverIpv6`.
