# A replacement at another dead rank's ports was written off at once

**Found by** a sweep of fresh seeds, in `sennit sim checkpoints --seed 33051774`. It has not been seen between real processes.

**How it showed.** Ranks 4 and 5 of one machine died half a second apart, amid loss and a cut in one direction. Rank 5's replacement took rank 4's old ports, and was written off 2 ms after it was admitted.
In seed 33069777, a replacement took the ports of its rank's last life but one, and was written off within 0.1 s.

**Cause.** A member still had an idle session with the port's earlier holder. Its first report to the replacement went into that, and drew the notice of the earlier holder's exit.

**Fix.** If a member that we have not met has a former member's port, its first exit is not believed. The next transfer needs a new session, which is meant for whoever has the port now.

**Test.** The scenario of this name, with both seeds.

**Cost.** If such a member really has exited, those that never met it learn so 0.1 s later.
