# After Ctrl-C, a script ran its next commands and succeeded

**Found by** a model that tested 869f71c4.

**How it showed.** In `sennit run ... stage1; rm -r folder; ...`, Ctrl-C ended only the first job. `sennit mpirun` did the same.

**Cause.** Both catch the signal in order to end their ranks, and then exited with a status. bash ends a script only if its child has died of the signal.

**Fix.** If a command fails after it has caught the terminal's Ctrl-C, `main` raises the signal again. A shell still shows 130.

**Test.** The scenario of this name, which failed for both commands. Its helper now tells a death by a signal as a shell does.
