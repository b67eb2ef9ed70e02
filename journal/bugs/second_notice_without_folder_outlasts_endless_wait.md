# The last ranks with notice wait on for replacements

**Found by** the model that fixed [notice_in_endless_wait_loses_state](notice_in_endless_wait_loses_state.md). All remaining ranks get notice while `recover` waits without end, and their state is only in memory. They wait until they are killed.

**Why it stays.** They hold the last copies, and a replacement that comes before the kill saves the job. Notice does not say when the kill will come. So leaving at any earlier moment loses data that could have been kept, and a fix that did so (a4078c39) was withdrawn for that. A program that prefers a quick error sets `wait_for_replacements`.

**Test.** The scenario of this name, which is expected to fail.
