# A method that the set-up had only borrowed ended the survivors

**Found by** an independent test, made by a model. 9199e379 had caused it. `train` replaced `forward` for a calibration and deleted it again before its loop. After a kill during the calibration, every survivor raised an error.

**Cause.** Whatever a failure took back before the first commit had to be there as the next loop began.

**Fix.** What is taken back before a process's first loop need only be set again, however briefly. Assignments to modules and optimizers are watched for that, only after such a failure and only until the loop begins. Demanding nothing there would have lost a method that is set once, with no error.

**Test.** The scenario of this name.
