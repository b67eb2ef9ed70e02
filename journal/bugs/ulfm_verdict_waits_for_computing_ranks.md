# Under ULFM, a lost machine was not reported while most ranks computed

**Found by.** An independent test of c69290e7, made by a model.

**How it showed.** The error came when the workers next called MPI, after 22 to 27 s.

**Cause.** A roll call was a message, and a rank that did not poll had a receive for only one.

**Fix.** It is an empty read, which the peer's progress thread answers.

**Test.** The scenario of this name.
