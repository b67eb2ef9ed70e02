# The guide's recipe for growing ended the job

An independent test of c69290e7, made by a model, found it. Every rank got `invalid_argument` once a rank was added.

**Cause.** The recipe made a broadcast that an added rank never reached. It also ignored `inherited`.

**Fix.** The guide has a whole program, which grows, shrinks and checks its sum.

**Test.** The tests of the documents compile and run it.

**Cost.** None.
