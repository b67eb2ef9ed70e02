# Ctrl-C on a script's terminal killed the job in its background

**Found by** a later test of the tools, made by a model. It showed as the title says.

**Cause.** The launcher blocks its signals and waits for them, which also yields those that are ignored.

**Fix.** It drops an ignored signal that comes from the terminal. One from `kill` still counts, since scripts stop their jobs so.

**Test.** The scenario `run_obeys_ignored_ctrl_c`.

**Cost.** None.
