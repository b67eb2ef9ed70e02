# What happened

Every original rank had been replaced before the job made a checkpoint. A rank crashed before its first save or restore, and `restore` threw `data_lost`, although nothing had been saved.

**Cause.** A replacement cannot tell a new checkpoint from one whose keepers have all died. Only a founder knows that it has missed no save.

**It is open.** No rule on epochs alone tells the two apart. The job itself would have to count saves, and carry the count through every recovery in its view, which was not built.
A `restore` straight after making the checkpoint closes the window, unless the crash comes amid that very call.

From reading, the same ignorance has a converse. If every founder dies before any restore has begun, and all replacements make their `Checkpoint` only in the latest epoch, some of them
later than they joined, they take it for a new one. `restore` then returns false where `data_lost` is true. A checkpoint that is made straight after `join` is safe from both.

**Test.** `tests/bugs/unused_checkpoint_lost_without_founders`, an expected failure.
