# A counter did not count a request that was refused

**Found by** an independent test of c69290e7, made by a model.

**How it showed.** Of 50,000 C posts that returned `SENNIT_OK`, 17,232 were never counted, so the wait for the counter did not end.

**Cause.** A refused request ended without passing through the code that counts.

**Fix.** Every request that ends is counted, in every language. A refusal counts as an error.

**Test.** The scenario of this name.
