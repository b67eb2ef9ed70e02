# Under ULFM, a lock that reported a failure was held

**Found by** a model that tested 0884e05c.

**How it showed.** A rank lost an access to a killed rank, and then locked a live one. That failed, so it did not unlock, and another survivor's lock never returned.

**Cause.** d7ffd519 turned the success of a lock into an error after the lock had been taken.

**Fix.** A lock vouches for no access, so it is no longer checked. The flush or unlock reports the loss.

**Test.** The scenario of this name, which ports the tester's check.
