# A rank that threw took 8.7 s to go

**How it showed.** A C++ rank of a surviving job left by an exception. Its job's destructor took 8.7 s, and its replacement and all the survivors waited for that. It took an unreceived message, or over UDP just a collective before the exception.

**Found by** the author of another fix, and traced by [a reviewer](review-leaving.md).

**Cause.** The rank's monitor closes first, upon which the others revoke the epoch and answer nothing more in it. Without a monitor the rank did not learn of that, and its endpoints lingered for answers.

**Fix.** Unless the job has finished, the rank ends the epoch on both endpoints as soon as its monitor has closed.

**Test.** The scenario `throwing_rank_lingers`.

**Cost.** None: the revocation ends whatever it still had under way.
