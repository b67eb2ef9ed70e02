# `sennit run` exits with 0 if a failed rank's program file is empty at its restart

**How it showed.** A rank exits with 3. Its program file is executable and empty at the restart, as during a copy. The launcher exits with 0; it gave 3 and "Exec format error".
A program for another processor now gives `Syntax error: "(" unexpected`, and a Python script without `#!` is run as shell commands.

**Found by** a reviewer of the fix that caused it, who also wrote the mend. No release had it.

**Cause.** [The launcher now forks](many_exits_overflow_witness.md), and used `execvpe`. That gives a file of an unknown format to `sh`, which `posix_spawnp` did not.

**Fix.** It calls `execve` for each folder of `PATH`.

**Test.** The scenario `empty_program_counts_as_success`.

**An unsteady test.** It replaced the program after 0.5 s, by which a loaded machine may not have started it. The two sides now wait for each other.
