# What happened

A rank took its key from whoever had written to torch's store, even with encryption, and joined that stranger's job.

**Cause.** Only rank 0 looked at whether the job had a key of its own.

**Fix.** No key goes into the store or comes from it. The ranks use `SENNIT_KEY` or the key file, mixed with a public nonce from rank 0 (`ManualLaunch::nonce`).

**Cost.** Machines without a shared home need the key set up. A rank with another key gets an error that says so.

**Test.** The scenario `torch_takes_strangers_key`, whose stranger knew the old entry. It now offers its key, and then its nonce, in today's entry. A control gives it the job's key, and must get in.
