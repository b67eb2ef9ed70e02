# A late commit could pass for a second history

**Found by** a model's runs of `sennit sim power-cuts` on new seeds, in 1 of 20,000. A job took a folder over from one that was still writing version 6, and wrote version 5 anew. The power failed while both were committed. The next job was refused for two histories. Nothing is lost, and it goes on once either is removed.

**Cause.** The earlier job's keeper can still commit a write that was `written` at the takeover. Only the later job knows that this never became durable, and it removes that write only after its own commit.

**Fix.** The takeover puts each such write into the job's [stored ancestors](longer_branch_hides_earlier_one.md). To remove it sooner would have left the same race, since a paused keeper can make its mark at any time.

**Test.** The scenario of this name. The new calls to the disk give the old seed another run, so it also builds the state with real jobs.
