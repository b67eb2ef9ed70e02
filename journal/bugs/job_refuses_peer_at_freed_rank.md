# A peer that had inherited a rank's number was ignored

**Found by** a test of the seats, made by a model.

**How it showed.** After `remove` of a rank, sends to a live service that had got its number ended in `peer_unreachable`.

**Cause.** The check of [seats](../seats.md) still took the number for that rank.

**Fix.** A number that the application has removed or replaced stands for no rank.

**Test.** The scenario of this name.
