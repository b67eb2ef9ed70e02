# The message of a closed Python receive comes after a later result

**Found by** an independent test of c69290e7, made by a model.

**How it showed.** A program posted two receives, took the second's result, closed the first and received again. It was shown "two" and then "one".

**Cause.** Receives match in the order of posting, so the second has "two". `close` then hands "one" back.

**Why no fix can give "one" first.** Until it calls `close`, this program is the same as one that goes on to wait for the first receive. The second promise gives that one "one" in the first buffer and "two" in the second. Matching in the order of the waits would put messages into the wrong buffers.

**What else was weighed.** After "two" has been shown, `close` can drop "one", hand it back, or raise. Dropping loses a confirmed message. Raising leaves the order as it is, fails programs that do not depend on it, and cannot cover a request that is merely dropped.

**Test.** The scenario of this name is an expected failure.
