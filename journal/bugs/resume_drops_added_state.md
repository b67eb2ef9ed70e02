# What a later job added to `State` was never committed

**Found by** a model that tested the upgrade from c69290e7. A program gained an average of its weights, put it into `State`, and resumed its folder. A crash or a further job then gave another average, with no error.

**Cause.** The commit replaced the state's attributes by its own. The dropped module still counted as restored, so nothing refused it.

**Fix.** A commit lists the attributes that its job's `State` was given. Those that a later job adds are shared as at a first start, and kept. Until that job has committed, a failure takes them back to [its beginning](../before-the-loop.md).
A module or parameter that is added deeper in the state is refused at the start. After a commit of an older format, it is refused once the loop changes it.

**Test.** The scenario of this name.
