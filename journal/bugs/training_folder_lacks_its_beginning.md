# A disk that was full at first left a folder without its beginning

**Found by** a model that tested training folders. The later job took the trained weights for the first ones, with no error.

**Cause.** A failed flush of [the beginning](../before-the-loop.md) was never repeated.

**Fix.** Each commit and the job's end repeat it until it succeeds. A job that still finds none warns and goes on, since a refusal would cost the trained model. That takes a folder that was copied in part, or a job that died within a round of its disk's recovery.

**Test.** The scenario of this name.
