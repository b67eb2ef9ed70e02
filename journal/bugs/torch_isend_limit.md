# What happened

`isend` failed with `TryAgain` once 32,768 were pending.

**Cause.** The job was joined with the default queues, and a torch program has no way to wait for room.

**Fix.** It is joined with the deepest queues, of 2^24 entries.

**Test.** The scenario `torch_isend_limit`. **Cost.** Memory follows what the program has posted, and the back end ignores `SENNIT_SEND_QUEUE` and `SENNIT_RECEIVE_QUEUE`.
