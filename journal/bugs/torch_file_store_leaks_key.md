# What happened

Another user opened the file of a `file://` store before its mode was changed, and read the key from it later.

**Cause.** A descriptor outlives a `chmod`.

**Fix.** No key goes into the store or comes from it. The ranks use `SENNIT_KEY` or the key file, mixed with a public nonce from rank 0 (`ManualLaunch::nonce`).

**Cost.** Machines without a shared home need the key set up. A rank with another key gets an error that says so.

**Test.** The scenario `torch_file_store_leaks_key`. `starting.py` no longer asserts the file's mode, since the file holds no secret.
