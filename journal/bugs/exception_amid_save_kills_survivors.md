# One rank's exception during a save ended all the survivors

**How it showed.** In a surviving C++ job, one rank threw between `begin_save` and `end_save`, or had no memory for its copies. Every other rank got `canceled`, which is no `PeerFailed`, and so exited. The job and its checkpoint were lost,
where killing that rank at the same place cost nothing. **Found by** a tester of what operators use.

**Cause.** A rank that cannot go on aborts its group, and the others were given that error as it was. Only the Python binding revoked the epoch instead.

**Fix.** In a job that survives failures, a rank that hears of another's abort or local failure takes it as `revoked`, which is a `PeerFailed`. That covers every collective, and every way of giving up. Wrong arguments stay `invalid_argument`.

**Rejected.** Revoking the epoch where a save is given up would end it whenever a checkpoint is destroyed with a save begun, although no other rank may be waiting.

**Test.** The scenario `exception_amid_save_kills_survivors`.

**Cost.** In such a job the other ranks get `revoked` for `Group::abort` too, and no longer `canceled`.
