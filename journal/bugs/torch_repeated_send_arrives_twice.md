# A send that had timed out arrived beside its repetition

Found by an independent test of c69290e7, made by a model. 

**Cause.** A send cannot be taken back. gloo closes its connections after a timeout, and Sennit went on.

**Fix.** Later sends of that group to that rank with that tag are refused.

**Test.** `calls.py`.
