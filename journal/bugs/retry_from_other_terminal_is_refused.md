# A retry from another terminal was turned away, and then joined the root's next job

**How it showed.** A machine's launch of stage A failed before the root had come. It was repeated under `nohup`, with another terminal or login, with a corrected `LD_LIBRARY_PATH`, or from another directory.
The root's stage A then failed after 11 s, and its stage B made a job with the waiting rank of A. All six such retries did that. **Found by** the reviewer of an attempt at
[loop_slips_after_failed_rank](loop_slips_after_failed_rank.md), which had caused it.

**Cause.** A launch counted as a later job if it had given up any variable that the root's launch had. Machines that are set up alike share many that say nothing about the job,
such as `_`, `TERM`, `SSH_TTY` and `XDG_SESSION_ID`.

**Fix.** The attempt is undone. A list of variables to ignore was rejected: each shell, login and module system has its own, and a corrected path cannot be told from a loop's input.

**Test.** The scenario `retry_from_other_terminal_is_refused`.

**Cost.** The loop's bug is open again.
