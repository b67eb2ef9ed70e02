# A rank that dies before joining costs the whole timeout

**Found by** reading the code.

**Why no fix is possible.** The process has not called `join`, and its launcher tells nobody. The others receive exactly what they would from a rank that is still loading its input: nothing. Only `join`'s timeout says how long that may take.
Reporting the exit of every process that has merely loaded the library would end jobs for their ranks' children, which inherit the same variables.

**Test.** The scenario of this name is an expected failure.
