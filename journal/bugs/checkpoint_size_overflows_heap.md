# What happened

A size from a peer wrapped when an eighth was added, and a megabyte was received into a block of under 100 bytes. Another made the loop over slices endless.

**Cause.** The steps of a save and a restore trusted the results of their collectives.

**Fix.** Each result is checked before it is used, and a bad one is a `protocol_error`: a maximum is no less than our own contribution, a size fits the address space and the announced largest, the
version is one that this rank can lack, parts and ranks fit the job, and our own holdings come back unchanged. Before, a false version also made a rank drop its copies, a false number of parts cost
400 MB, and a false list or vote threw `std::out_of_range`. A size that is possible and cannot be allocated is still `std::bad_alloc`.

In membership, a report with a slot beyond the job is dropped, and a change or proposal that cannot follow the view is ignored. Early reports and contacts with strangers are bounded by the job's size.

**Tests.** `tests/job/checkpoint/procedure_test.cpp`, `Report.OneThatNamesASlotBeyondTheJobIsRefused`, `Change.OneThatCannotFollowTheViewIsIgnored`, the fuzz target `saves`, and the reproduction. **Cost.** None.
