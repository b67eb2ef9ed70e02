# A replacement at another dead rank's ports was written off at once

**Found by** a sweep of fresh seeds, in `sennit sim checkpoints --seed 33051774`. It has not been seen between real processes.

**How it showed.** Ranks 4 and 5 of one machine died half a second apart, amid loss and a cut in one direction. Rank 5's replacement took rank 4's old ports, and was written off 2 ms after it was admitted.
In seed 33069777, a replacement took the ports of its rank's last life but one, and was written off within 0.1 s.

**Cause.** It is not traced. So quick a write-off suggests that the earlier holder's exit was taken for the replacement's.

**State.** It is open, and no fix was tried.

**Test.** The scenario of this name is an expected failure.
