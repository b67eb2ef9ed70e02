# The caller of a set-user-ID program made root's files anywhere, through `SENNIT_TRACE`

**How it showed.** A program that was set-user-ID root joined a job. Another user ran it with `SENNIT_TRACE` naming a file in a folder that only root may enter. The file was made, as root's, and the trace was written to it.
**Found by** a tester of the operator's tools.

**Cause.** The settings were read from the environment without regard to `AT_SECURE`. This is [the hole of the job's record](privileged_rank_overwrites_any_file.md) through another variable.

**Fix.** A program that has gained privileges at its start ignores `SENNIT_TRACE`, which is the only setting that names a file.

**Test.** The scenario `privileged_program_traces_anywhere`.

**Cost.** Such a program is traced only if it sets `Settings::trace` itself.
