# At a hub, loss and a pause of under 5 s failed waiters

**How it showed.** In `sennit sim hub --waiters 3000 --sending --fault neighbours`, a pause of 4.9 s failed 4, 16 and 54 waiters at 10, 20 and 30% loss. Before [the checks of ports](hub_error_is_late.md) it failed none.

**Cause.** A waiter woke 8 s after its own last proof, asked, and that packet was lost. It looked again only after 1.4 s, found itself singled out, and had time for one retry or none. Those were slow too, since its own pause had made answers seem late.

**Fix.** While its question is open, a process looks at its neighbours' proofs every 0.13 s, which takes no packet. However late it is singled out, it has 1.25 s left, in which it asks 15 times a second.

**Test.** `LossyHub.APauseOfUnderFiveSecondsFailsNoWaiter`. No waiter fails now in any of those runs.

**Cost.** If a process's port is blocked and it is also paused, the error can come up to 2.8 s after it wakes, and not 1.5 s. That was [mended later](port_check_error_is_late_after_pause.md).

**What is left.** A question that is lost just before that port alone is cut off for 4.9 s looks like a longer cut, and the 10 s come first. Of 666 ports that were cut off so, none failed at 10 and 20% loss, and 1 at 30%.
Without the closer look it was 2, 2 and 5.
