# A shorter manual

**The problem.** An independent study of 9eaccee6, made by a model, found that known issues were 33 of the README's 42 KB, and that much of the users' pages read like a list of past bugs. It proposed 22,000 words for those pages, which then had 33,000.

| by `wc`, which counts code and the bars of tables too | e675577b | after | goal |
|---|---|---|---|
| the README | 34.7 KB | 8.1 KB | 10 KB |
| the changelog of 0.5 | 7,800 words | 850 | two screens |
| the users' pages, without known issues and upgrading | 37,700 words | 30,100 | 22,000 |

**Most of that was moved, and not deleted.** The known issues and the steps of upgrading have pages of their own, with 6,700 words together. Mechanisms, their constants and the tables without encryption went to docs/internals, and [the list of changes](changes-0.5.md) came here.

**The users' pages miss their goal.** What is left is mostly the tutorial's programs, tables of calls, options and errors, and promises. Moving those would meet the number, but send users to the internals for their reference.
A further cut needs fewer rules in the product, above all for disks, teams and `sennit.torch.survive`.

## Code that exists only for old programs

| code | serves | what became of it |
|---|---|---|
| `recovery/refresh_loop.hpp`, and what feeds it in the job, the collectives, messaging and the domain's lock | A program of 0.4 that loops on `refresh` after a `PeerFailed`, while the rank that caused it lives on. | [A patch](patches/refresh-loop.patch) against 91388cd3 deletes it. It is not applied. |
| torch's `_formats.py` and `_older_position.py`, and checkpoints of formats 1 to 3 | Stored data. | They stay, since that must open in every release. |
| torch's `_python_group.py`, `_signals.py` and `_older_torch.py` | PyTorch 1.13, and machines without a compiler. | They stay while Debian 12 is the base. |
| the handshake's answer to a caller in epoch 0 | It tells a process of 0.3 why it cannot join. | It stays, since the manual promises that error. |

The patch removes about 145 lines, and a branch from every locking of a domain. With it, the other 11 scenarios of `job/recovery/plain` gave their expected results once, and `failed_call_kills_plain_job` passed five more times. Nothing else was run.
But such a loop then waits for ever, with no error, and the two scenarios `refresh_outwaits_*` must go. Nobody else has checked that, so the patch waits.
