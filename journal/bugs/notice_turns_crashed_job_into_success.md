# Notice made `sennit run` exit with 0 after all members had crashed

**Found by** an independent test of a86206d6, made by a model. Notice came while the restarts looked for the dead job.

**Cause.** The launcher lets a restart's status stand for its predecessor's, and any spare with notice exited with 0.

**Fix.** A restart with notice exits with 0 only once it is in touch with a member. It gets `written_off` if none answers within the peer timeout.

**Test.** The scenario of this name.

**Cost.** A restart that is cut off obeys notice up to 8.5 s later.
