# A successor's restore threw after it had filled the buffers

**Found by** a review of f5224473, made by a model. A new team [claims the folder of a lost one](cut_off_team_ends_its_successor.md) at the end of its restore. If a version was committed meanwhile, `restore` threw `invalid_argument`, after which no buffer may have changed.

**Fix.** That refusal is left to the first save, as in any job. The later version stays.

**Test.** The scenario of this name.

**What remains.** The claim also ends the writes of another job whose folder the successor only reads, as the expected failure `reading_successor_ends_others_writes` shows. That job's `flush` says so, and nothing durable is lost. In an empty folder, the bare claim makes `verify` fail until the team saves. Without the claim, a paused team that was written off ends its own successor, which is worse.
