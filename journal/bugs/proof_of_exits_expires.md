# The proof of exits expires after a minute, so a longer cut costs a job of two machines its checkpoint

**Found by** a tester of the operator's tools.

**How it shows.** A surviving job has two machines of two ranks, under `sennit run --restart 1`, and has saved. The first machine is cut off, and its ranks are killed. Its launcher lives, and restarts them. If the cut heals after 40 s, all four finish
from the checkpoint. If it heals after 65 s, the second machine's ranks get `written_off` ("most of the job has exited, and may have gone on without it first"), and the checkpoint is lost. Only one machine had a fault.

**Promise.** recovery.md: the record of a rank's last view "is lost if all of them die, `sennit run` included", and "no clock is involved, so this holds for a machine that was suspended too"; a job on two machines "survives if the ranks of either are killed".
checkpoints.md, 1. Only internals/protocol.md says that a witness holds the port for a minute.

**Cause.** After `kLongestStand` the witness gives the port up and removes the entry with its last words, whether or not anybody has heard them. `many_exits_overflow_witness` loses the same words for lack of descriptors.

**Fix.** After the minute, an entry with last words is only retired. The witness goes on answering for it until its place in the table, or [its descriptor](many_exits_overflow_witness.md), is needed.
A restart binds over the port as before. What proves an exit is unchanged, and words name their member, so old ones speak for no other.

**Test.** The scenario `proof_of_exits_expires`, and `WitnessRoom.RetiredWordsStayUntilTheTableIsFullAndThenTheOldestGo`.
By hand: if the first machine goes on alone before it dies, the second is still written off after 65 s. And 192 ranks a machine with 1,024 files come through a cut of 70 s.

**Cost.** Each rank of a surviving job that has ended keeps a port and a descriptor while a process with its key lives on the machine: at most 4,096, and a quarter of that process's limit.
Other programs cannot bind that port meanwhile. The table's layout has changed. The words still end with the launcher, as when its restarted ranks have all given up joining.
