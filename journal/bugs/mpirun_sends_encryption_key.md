# What happened

A recording of the link held the key of an encrypted MPI job.

**Cause.** `sennit mpirun` exported `SENNIT_KEY`, and the ranks preferred mpirun's key to the key file. Open MPI sends both in the clear.

**Fix.** With encryption the key is the key file's, mixed with mpirun's to keep jobs apart. The launcher does not export `SENNIT_KEY`, says so, and refuses `-x SENNIT_KEY`. It cannot know of [encryption that is turned on at the ranks](ranks_encrypt_with_sent_key.md).

The check was replaced by one that needs no packet format: neither key may be in the recording, and a rank that has mpirun's key and another key file must be refused.

**Tests.** The scenario `mpirun_sends_encryption_key`; `KeyFile.IsNeededUnderMpirunIfTheJobIsEncrypted`, `SennitMpirun.NeverExportsTheKeyOfAnEncryptedJob`.

**Cost.** The machines of an encrypted job need a common key file.
