# Under the usual `ulimit -n 1024`, killing the ranks of a large machine ends the whole job

**Found by** a tester of the operator's tools.

**How it shows.** A surviving job has two machines of 128 ranks, under `sennit run --restart 1`, and has saved a checkpoint. The first machine's ranks are killed; its launcher lives.
Every rank of the second machine gets `written_off` ("most of the job has exited, and may have gone on without it first"), and the checkpoint goes with them. With `ulimit -n 8192`, and nothing else changed,
all 256 finish in 5 s. It also shows with 192 ranks a machine, and with 96 if the machine is cut off for 2 s as they die. 96 without a cut passed.

**Promise.** recovery.md: "under `sennit run`, a job on two machines survives if the ranks of either are killed". checkpoints.md, 1: a save is not lost while at most `copies` machines fail. No page names a limit of open files.

**Cause.** The witness held a quarter of the soft limit, so 256 ports. A rank leaves about four, so that is 64 ranks. Beyond that, `sweep` drops the oldest
stand-in and removes its entry from the table, with its last words, moments after the exit. The minority's leader asks for last words only once it knows that it has no quorum, and in batches. By then some are gone, so `Minority` finds the job hopeless.

**Fix.** Ports without last words go first. Only if most ports have had their minute does the oldest go, so that [words that are kept](proof_of_exits_expires.md) leave room for new exits.
The launcher also raises its own soft limit to the hard one. Its ranks get the old one, for which it starts them by `fork` and `exec`. What proves an exit is unchanged.

**Test.** The scenario `many_exits_overflow_witness`, and `WitnessRoom.AWitnessThatIsOutOfDescriptorsKeepsLastWordsFirst`.

**Cost.** Room is still bounded: a hard limit of 1,024 serves 256 dead ranks a machine. When it is short, other exits are announced once and not answered for, so a peer may need its timeout.
A reviewer measured 3.9 s to start 4,000 ranks by `fork`, against 0.9 s before, and 3% of a core for an idle process that holds 4,096 ports.
