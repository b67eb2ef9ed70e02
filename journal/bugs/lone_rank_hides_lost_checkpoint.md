# A job of one rank took its lost checkpoint for a new one

**How it showed.** Under `sennit run -n 1 --restart`, the rank saved and was killed. Its restart's `restore` returned false, where two ranks get `data_lost`. **Found by** a tester of what operators use.

**Cause.** Such a job neither wrote nor read its rank's record.

**Fix.** It does.

**Test.** The scenario `lone_rank_hides_lost_checkpoint`.

**Cost.** None.
