# The end of an epoch swallows a message whose tag is all ones, and its send succeeds

**How it showed.** In a job that survives, rank 1 sends rank 0 a message with the tag `~Tag{0}`, a natural choice for "stop". No tag is documented as reserved.
Rank 0 has posted no receive for it when a third rank is killed, or when it calls `revoke`. Then:

- An empty send **succeeds**, although the program never posted a receive (3 or 4 of 10 after a kill, 9 or 10 of 10 after `revoke`; over shared memory and UDP).
- A longer one fails with `truncated` (2 to 4 of 10). That is no `PeerFailed`, so a survivor that follows the documents dies of it.
- Rank 0's queue gets **no `revoked` completion** (10 of 10), but a success or a truncation of a receive that nobody posted. A thread that waits there with nothing pending waits for ever.

With the tag one lower, all sends fail with `revoked` and the queue is always told.

**Found by** a tester of the core.

**Cause.** So that the queue is told of a revocation even with nothing pending, the library posted a receive of its own on the application's endpoint, and let it fail. That was an ordinary receive, and matched a waiting message.

**Fix.** The receive is gone. `EndpointState::revoke` puts the completion into the queue itself, under the lock that ends the epoch. It costs nothing.

**Test.** The scenario `revocation_takes_last_tag`.
