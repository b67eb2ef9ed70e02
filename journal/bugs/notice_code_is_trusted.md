# What happened

A forged failure notice with the code `ok` made a pending collective succeed that had not run.

**Cause.** Only the ranks in a notice were checked.

**Fix.** `Failure::is_valid` checks the code, the cause and all three ranks. A bad notice from a member fails the group with `protocol_error`; one from a stranger is dropped.
A sibling: no receive of a collective compared its size with the one expected, so a short message left old memory in the result. That is a `protocol_error` too.

**Tests.** The scenario `notice_code_is_trusted`, `tests/fuzz/collectives.cpp`.

**Cost.** A call keeps a list of its pending transfers, which is one more allocation.
