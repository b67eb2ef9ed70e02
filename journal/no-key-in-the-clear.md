# No encrypted job relies on a key that was sent in the clear

**The problem.** `encrypt` had three states. Left alone it encrypted, but `sennit mpirun` passed `SENNIT_KEY` on in the clear, and ranks of Open MPI 4's plain `mpirun` used the key that it had drawn and sent.
Only `SENNIT_ENCRYPT=1` avoided that. A recording of the link showed the key (`mpirun_sends_chosen_key`), so the default paid for encryption and gave its key away.

**The rule** is that an encrypted job takes no key from its launcher's connections. `job_key` enforces it, and `encrypt` is a `bool` again. An independent study of 9eaccee6, made by a model, proposed that.

| launcher | options | chosen |
|---|---|---|
| `sennit mpirun` with `SENNIT_KEY` | Withhold it, as `SENNIT_ENCRYPT=1` did, and have the user set it on each machine. Mix it with the nonce, as the key file is. Hand it out as it is. | The last, by [the exchange that existed](bugs/mpirun_sends_default_key.md). The first stops jobs that ran. The second would part two jobs that must connect, and `sennit top` from its job. |
| `-x SENNIT_KEY` | Refuse it, or leave the variable set and empty. | The second, so that such command lines still work. Only a key that is spelt out among the arguments is refused. |
| plain `mpirun` | Keep Open MPI 4's key for a job on one machine, or always mix it with the key file. | The second. The launcher may be on another machine than its ranks, and a spawned rank too. Ranks on one machine share the key file anyway, unless they are given different homes. |
| `srun` | Refuse every `SENNIT_KEY` under Slurm, or only one that Slurm has sent to several machines. | The second. /proc shows the environment with which the task's first process began, so a key that a script sets on each machine is taken. |

**What went.** The class `OnByDefault`, and the search of the command's arguments for `SENNIT_ENCRYPT`. That search is not needed: a rank that turns encryption off by itself sees from the offer that the user chose the key, and asks for it all the same.
`SENNIT_ENCRYPT=auto` was documented, so it stays as a spelling of `on`.

**Cost.** With `SENNIT_KEY`, each rank now asks the command for the key, so the command's machine must reach its ports. A rank's script no longer sees the key.

**What cannot be prevented.** No code of ours runs before plain `mpirun`, `sbatch` or `srun` sends the environment. Under Slurm the refusal therefore only keeps the job from relying on that key.
A step on one machine is not refused, although `srun` may have run on another. A script that sets the key and then uses `exec` is refused, since its first environment is gone.
Under plain `mpirun` nothing shows whether a rank's `SENNIT_KEY` came from the launcher or from the machine's own profile, so that is not refused.

**What a second model found.** It had written none of this.

- The search of the arguments passed any word with a blank, which it took for a shell's command. So `-x 'SENNIT_KEY=two words'`, `sh -c 'SENNIT_KEY=k ...'` and a key within `mca_base_env_list` were sent in the clear, and then used. Now only a shell's `$` or backquote after the `=` passes. A key in an app file, or in a program's own text, is still not seen.
- Behind a firewall, ranks waited 120 s for a chosen key, where they used to name the firewall after 8.5 s. The command now ends the job with the cause if its own machine refuses to send for a peer timeout. If the network drops the key, the ranks still wait, but name the remedies after 5 s.
- The two harmless launches above stay refused, since no safe sign tells them from the harmful ones. Each now has its remedy in the error and in the changelog.

**Tests.** `mpirun_sends_chosen_key` records the link under each MPI. `mpirun_hands_chosen_key_out` connects a process outside the job, `mpirun_sends_encryption_key` covers plain `mpirun`, and
`Launchers.NoRankEncryptsWithAKeyThatSlurmHasSentToSeveralMachines` runs a real Slurm.
