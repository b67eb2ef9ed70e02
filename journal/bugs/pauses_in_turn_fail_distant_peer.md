# At a round trip of 300 ms, two pauses of 4.5 s in turn fail a live peer

**Found by** a model that tested 23322c0d. With large messages under way, 17 of 17 runs failed, against 1 of 5 before [the leases](../port-leases.md). Idle sessions fail on both.

**Cause,** by reading. A rank that wakes takes a last look of 200 ms, whatever the round trip. Also, the other rank's last proof is about 0.9 s old when the first pause begins.

**Fix.** None has been tried. The same tester found that the judges of needless failures (`failures.cpp` and `path.cpp`) were loosened along with that last look: they excuse a failure 150 ms after
waking once the waiter has been awake for 1 to 1.35 s, although the judge of late errors demands such haste only after 2.25 s. That excuse should go with the fix.

**Test.** The expected failure `pauses_in_turn_fail_distant_peer`.
