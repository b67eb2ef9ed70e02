# What happened

Two torch jobs with one key shared a `TCPStore`. A stranger got between it and a rank, changed that rank's prefix, and so led it into the other job. There were two ways:

- It took the port for IPv6 alone. torch's server then falls back to IPv4, and a rank that connects to `::1` reaches the stranger.
- It served the store, and only one of the jobs had a prefix.

**Found by** [a reviewer](review-bindings.md).

**Cause.** In [torch_shared_stores_mix](torch_shared_stores_mix.md) one rank vouches for all. It did so for the whole port if it listened there at all, and for any server if it had no prefix itself.

**Fix.** A place also says which version of IP the rank uses, and whether it may have prefixes. A rank vouches for one with prefixes only if it sees its own user listen for that version.

**Test.** The scenario `torch_prefix_check_bypassed`.

**Cost.** A job needs a name if another user serves its store, and only some of its ranks wrap that.
