# What happened

Under `sennit run`, rank 0 opened a `TCPStore`. A stranger could fill its memory, and make `new_group` block.

**Cause.** torch needs a store, and its own has no authentication.

**Fix.** `JobStore` goes through the job's endpoint, to a thread of rank 0. It serves gloo's groups too. torch's barrier after making a group is now a barrier of the job, with any store, so it also notices a dead rank.

**Test.** The scenario `torch_opens_unguarded_store`, and `test_the_store_goes_through_the_job`. **Cost.** A thread of rank 0 waits on the job's queue, and a key that is not yet set is asked for every 10 ms.
