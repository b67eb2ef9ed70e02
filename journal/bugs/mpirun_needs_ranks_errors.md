# `sennit mpirun` fails a job whose standard error does not reach it

**Found by** an independent test of 85853a21, made by a model.

**How it shows.** Four ranks ran on two hosts, which shared a file system and no key file.

| option | at a86206d6 | since 85853a21 |
|---|---|---|
| Open MPI 4: `--xml`, `--xml-file`, `nocopy`, `iof_base_redirect_app_stderr_to_stdout` | The job ran, and the command gave status 1. | The ranks wait for the key. |
| Open MPI 5: `--output` with `merge-stderr-to-stdout`, `nocopy` or `file=` | The same. | The same wait. |
| Open MPI 5: `--output dir=` | The status was 0, and the terminal got no output. | The same wait. |
| MPICH: `-errfile-pattern` | The job ran, and the command gave status 1. | The same wait, if the ranks do not share the launcher's home. |
| Tags, timestamps and prefixes; Open MPI 4's `--output-filename` and `--merge-stderr-to-stdout`; Open MPI 5's `--output xml`; MPICH's `-outfile-pattern` | They worked. | They work. |

A rank that waits for the key warns after 5 s, in the diverted stream, and fails after 2 minutes.

**Cause.** The command hears the ranks only through the launcher's standard error. It always needed that for the job's status, and now also [to hand out the key](mpirun_sends_default_key.md).
`file=` and `dir=` should copy the streams. But Open MPI 5.0.11, as conda-forge builds it, drops a stream with `PMIX_ERR_EXISTS` if its folder exists already. It does so under plain `mpirun` with one rank too.

**State.** It is open. With `SENNIT_KEY` or a shared key file, these jobs run as they did before.

**Not chosen.**

- To send the key in the clear when such an option is among the arguments would expose the key of jobs that share a file, and of programs that have an option `--xml` of their own. Nearly all of the jobs that it lets start would still end with status 1.
- A refusal by the arguments would hit those programs too.
- To read the launcher's standard output as well would mend only the options that divert to it.

**Test.** The scenario of this name, which is expected to fail.
