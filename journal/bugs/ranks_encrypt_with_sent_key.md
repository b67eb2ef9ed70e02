# What happened

A job whose ranks turned encryption on by themselves was encrypted with the `SENNIT_KEY` that `sennit mpirun` had sent to them in the clear.

**Cause.** The launcher [withholds the key](mpirun_sends_encryption_key.md) only if it knows of the encryption.

**Fix.** It tells the ranks when it passes the key on. A rank that is to encrypt then refuses to start, and says to choose a new key.

**Test.** `SennitMpirun.NoRankEncryptsWithAKeyThatWasSentInTheClear`.

**Cost.** Such a job is refused on one machine too.
