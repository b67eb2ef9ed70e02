# What happened

In a fresh folder, as in CI, each fuzz target started from one input of its corpus, the last. Of the 1,036 for `packets`, that one reaches 3,281 edges and no filler, and all together reach 10,495.

**Cause.** `tests/fuzz/run` counted up the files' names inside a redirection. A child process expands that, so the count stayed 0, and each input overwrote the one before.

**Fix.** It counts in a statement of its own.

**Cost.** None. Earlier runs were as long as their records say, but began with less than was thought.
