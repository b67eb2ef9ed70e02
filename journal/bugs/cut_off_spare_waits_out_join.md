# A spare that was cut off for the whole of a short job waited for `join`'s timeout

**Found by** a model's recorded check of a7e0636c, with a one-way cut of 4 s. The spare's launcher ended two minutes after the others.

**Cause.** A newcomer gave a job up only when the members that it had been referred to had exited. This spare had been acknowledged by the server, but had missed the referral.

**Fix.** Such a spare knows the job only by its server. Once a request has failed and the server's port has bounced, it takes the same path, and exits with 0 a peer timeout later. A server that answers meanwhile keeps it. Silence alone still decides nothing.

**Test.** The scenario of this name, over `udp` and `tcp`. It waited 116 s before.

**Cost.** If the root's launcher is ended before the job begins, and is started again over 17 s later, the spares that it had acknowledged have left. The ranks that the job starts with already fail in that case.

**What is left, and why.** A spare that is cut off from its own start until the job's end has never heard from the job. It sees just what a spare sees that has come early, and that one must wait. Its `join` therefore times out, as the expected failure `unmet_spare_waits_out_join` shows.
