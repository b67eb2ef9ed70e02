# Removing a hook gave its namesake's variables to the wrong hook

**Found by** a model that read `Hooks` for another fix. Two layers had hooks that counted their calls, and a round removed the first. After a failure the second counted from 0 again, with no error.

**Cause.** Variables of one name are numbered, and the removal renumbered them. The next call of `train` registered both hooks again, under the first numbers.

**Fix.** The variables of the hooks with which the loop begins stay in its commits until the call ends. A copy of the module may still use them, too.

**Test.** The scenario of this name.
