# `sennit run` exited with 0 although a rank had failed after `finish`

**Found by** an independent test of c69290e7, made by a model. It showed as the title says, with no error.

**Cause.** The launcher restarted the rank and forgot its status. The restart was a spare of a finished job, and exited with 0.

**Fix.** A restart excuses a failure only if it can repeat the work. A rank notes its job's end in the launcher's record, and is not restarted after that.

**Test.** The scenario `restart_hides_failure_after_finish`.

**Cost.** One write to a file in memory.
