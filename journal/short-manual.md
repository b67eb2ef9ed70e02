# A shorter manual

**The problem.** An independent study of 9eaccee6, made by a model, found that known issues were 33 of the README's 42 KB, and that much of the users' pages read like a list of past bugs. It proposed 22,000 words for those pages, which then had 33,000.

| by `wc`, which counts code and the bars of tables too | e675577b | after | goal |
|---|---|---|---|
| the README | 34.7 KB | 8.1 KB | 10 KB |
| the changelog of 0.5 | 7,800 words | 850 | two screens |
| the users' pages, without known issues and upgrading | 37,700 words | 30,100 | 22,000 |

**Most of that was moved, and not deleted.** The known issues and the steps of upgrading have pages of their own, with 6,700 words together. Mechanisms, their constants and the tables without encryption went to docs/internals, and [the list of changes](changes-0.5.md) came here.

**That first pass missed the goal.** What was left seemed to be mostly the tutorial's programs, tables of calls, options and errors, and promises. Moving those would meet the number, but send users to the internals for their reference.
We guessed that a further cut needed fewer rules in the product, and that was wrong.

## The second pass

The users' pages had grown to 31,100 words, and now have 20,600. The test for each sentence was whether a user needs it before something rare has happened.

| what | where it went |
|---|---|
| The mechanisms and fuzzers of SECURITY.md, which had 3,760 words and has 1,050 | [a page of the internals](../docs/internals/security.md) |
| The night's exact traffic, the kinds of path, how a launcher is recognised and an adapter chosen | the internals' pages on each |
| Rare cases of disks, teams, Slurm, Python and `sennit.torch.survive` | sections of the internals that say that they are promised too |
| Tables that gave each call's name in C++, C and Python | one sentence each, since the names follow a rule and the headers have them |

A first draft had 19,200 words. It had also moved libfabric's errors, the exporter's metrics, PyTorch's calls and the options of operations. Those are reference and no mechanism, so they came back.

## Code that exists only for old programs

| code | serves | what became of it |
|---|---|---|
| `recovery/refresh_loop.hpp`, and what feeds it in the job, the collectives, messaging and the domain's lock | A program of 0.4 that loops on `refresh` after a `PeerFailed`, while the rank that caused it lives on. | It is deleted, and such a loop gets an error, as below. |
| torch's `_formats.py` and `_older_position.py`, and checkpoints of formats 1 to 3 | Stored data. | They stay, since that must open in every release. |
| torch's `_python_group.py`, `_signals.py` and `_older_torch.py` | PyTorch 1.13, and machines without a compiler. | They stay while Debian 12 is the base. |
| the handshake's answer to a caller in epoch 0, and a joining rank's look for a server there | They tell a process why it cannot join across 0.3 and a later release. | They stay, since that join would otherwise wait for two minutes and name no cause. |
| `sennit stat`'s reading of 0.4's reports | A new command beside a job that still runs on 0.4. | It stays, since it is one expression. |

### A loop on `refresh`

A rank that has given up a collective, or has lost a region to an exception, gives the others `revoked`. If it lives on, no restart comes, and `while (job.refresh().empty())` never ends.
`RefreshLoop` guessed that a program was in such a loop, asked the rank whether it lived, and then recovered in the program's place. It needed 145 lines in four layers, and a branch in every locking of a domain.

| option | verdict |
|---|---|
| Only delete it. | The loop then hangs with no error. |
| Rename `refresh`, so that old programs do not compile. | It is exact, but breaks every pool of workers, for which `refresh` is the documented call. A loop that is merely renamed hangs again. |
| Throw at once if the program has been given `revoked`. | It breaks the loops that work today, whose rank dies of its exception and is restarted. |
| Throw if no restart has come a peer timeout after `revoked`. | It ends a pool's master that has met a closed region and gone on. |
| **The same, unless the program has waited for anything else meanwhile.** | Chosen. It takes 25 lines, since `ProgramWatch` already saw the program's errors and waits. |

The error names the step: call `recover`. It covers the loops that the header had promised to mend, which call nothing but `refresh`. A loop that also polls its queue looks like a pool's master, and still waits for ever; after a failed collective it used to recover.
In the first version any other wait ended the watch for good. A trial from the installed package then hung in Python, whose `refresh` polled the queue itself. It now does so only if a completion is there, and a wait only puts the error off.
A loop whose restart takes longer than the peer timeout after a `revoked` now gets the error too.

`refresh_outwaits_live_rank` and `refresh_outwaits_owner_of_closed_region` tested only the deleted recovery. `loop_on_refresh_is_refused` replaces them, with the same programs and controls, and demands the error. `pool_goes_on_after_closed_region` is unchanged.

## Trying the release as a user

All this ran once, on ac544e0c and two cores of a busy Intel Xeon.

From a clean clone `./run` passed, and took 14.3 minutes of processor time. The rest of the README's build took 14.7 more.
Outside the checkout, the README's first program and the night, with and without a crash, ran from the prefix and from the unpacked .deb. No link of the installed documents was broken.

The examples and snippets of 9eaccee6 were built against that prefix. The README's, all of the tutorial's, the first of the page on training, and the examples in C++, C, Fortran, Python and MPI ran unchanged, but for these three. The example provider was only compiled.

| program of 9eaccee6 | what it gets | after the step that the error names |
|---|---|---|
| the recipe for growing | an error that names `SENNIT_MAY_GROW` | With that and `SENNIT_MAY_SHRINK`, it gives its old output. |
| the migration, once it shrinks | an error that names `SENNIT_MAY_SHRINK` | It finishes on the ranks that are left. |
| `training.py` | an error that names `state.saved.step` | It trains. |
