# Checking 0.5 as it is released

A language model that wrote none of the library listed the promises, and ran [the check](../docs/internals/chaos.md) against them on five cores of a shared Intel Xeon. All labels are its own.

## The promises

The numbers are those of [the full list](../docs/internals/checks.md), which also names what only other tests hold, and [what nothing checks](../docs/internals/checks.md#what-nothing-checks).

| who promises it | promise | numbers | recorded by |
|---|---|---|---|
| the brief | A send succeeds only once every byte is in the matched buffer. Nothing comes twice. | 1 to 3, 20 | every load and mesh |
| the brief | Messages between two endpoints match in order. | 4 | the same |
| the brief | An atomic is applied once, and a write is visible to the next read. | 5, 6, 21, 69, 70 | the same; `shapes`, `teams` |
| the brief | What waits for a dead or unreachable peer fails within 10 s, and never succeeds falsely. | 7, 8 | the same; `absences`, `narrows`, `dozes`, `hub` |
| the brief | A restarted peer is a new incarnation, and the old one's packets are rejected. | 9, 13, 15, 22, 56 | the same; `zombies`, `held`, `sleepers`, `refreshes` |
| the brief | State for each peer stays small, an incast does not collapse, and early messages are bounded. | 10 to 12 | `wide`, with 8,000 peers; `flood` |
| promises.md, paths.md | Outages of under 5 s, computing, a suspended job and a broken path fail nothing. | 14 | `short`, `turns`, `lossy`, `suspensions`, `rails` |
| promises.md, api.md | Each operation has one true completion, and then its buffer is left alone. `flush`, `close`, regions and events do what they say. | 16 to 19, 23 to 27, 55, 60 | every load and mesh; `extras`, `closers`, `details` |
| api.md, libfabric.md | All of that holds through C, Python, libfabric and MPI. | 28, 29, 31 | `bindings`, `python`, `waits`, `plugin`, `mpi` |
| libfabric.md | Under ULFM only a majority goes on. | 31 | a program of three ranks, [below](#what-was-found); otherwise only scenarios |
| collectives.md, exits | A collective is right, or fails everyone within 10 s. An exit harms nobody's last call. | 32 to 38 | every job; `exits`, `dense`, `leavers`, `repeats` |
| launchers.md | A job starts, and takes no stranger. | 39, 58 | `launches`, `joins`, `keepers` |
| recovery.md | Survivors learn within 10 s and agree. Nothing crosses a recovery, and only one side goes on. | 40 to 45, 57, 59 | `replace`, `speakers`, `sick`, `proofs`, `overtaken`, `outrun` |
| checkpoints.md | A save is not lost, mixed or replaced by an older one, in memory or on disk. | 46, 47, 61, 62 | the same; `own_disks`, `chains` |
| growing.md | Spares fill places, notice loses nothing, teams fail alone, and statuses are true. | 63 to 68, 71 | `spares`, `teams`, `notices`, `chains` |
| training.md, pytorch.md | `survive` gives the weights of a run without faults. A death is an error on all ranks. | 48, 49 | `torch`, `torch_spares`, `distributed` |
| SECURITY.md | Only the key opens a session, all is encrypted, and no nonce repeats. | 50 to 54 | `tapped`, `sealed`, `ciphers`, `partings` |

`sennit batch`, MPICH, Fortran and NCCL are in no recorded trial. Nor is the brief's size, which [needs real machines](../docs/real-machines.md).

## New trials

| trial | what it adds | what shows that it can fail |
|---|---|---|
| `lean` | Small messages that `Receives::succeed_plain` matches. A temporary counter there showed 35,000 to 68,000 matches in each of three runs. | One wrong bit, or one dropped message, in every 5,000 such matches gave 14 and 22 violations. A load saw nothing of the first. |
| `narrows` | A cut of large packets that becomes a one-way cut, with 2 or 18 nodes on a host. | A peer timeout of 10.5 s gave 112 late errors. |
| `dozes` | The same while the waiter is paused. | It failed until the library was mended. |
| `speakers` | Kills and pauses of a machine's first ranks, whose monitors speak for it, and pauses of its launcher, which is its witness. | Errors planted in its record. |
| `spares`, `torch_spares` | `--spares 1`, in C++ and under `sennit.torch.survive`. | The same. |
| `ciphers` | Each life draws `SENNIT_CIPHER` anew. | The same. |
| `outrun` | A majority crashes at its first save without a third machine, just as that one's cut heals. | The same. |

`mpi` now also makes small broadcasts and reductions. The trials of bundles strike every process of a host in turn, and do not know which was a carrier at that instant.

## What was found

Before the last fixes there were 186 runs, from 80c194a9 on, with about 2,950 faults and 69 million operations. None of those lost data or gave a wrong answer. The first finding came from a program of its own.

| finding | cause | outcome |
|---|---|---|
| **Under ULFM, a rank that was cut off finished alone from old state,** once the others had gone on and crashed. A pause of 1 or 4 s during the cut was enough, in 4 runs of 4. Without one it exited, in 5 of 5. | the library | [Fixed.](bugs/ulfm_cut_off_rank_goes_on_alone.md) 19 runs of 16 variants then held: the cut heals, the others exit or finalize, the rank computes, or only one is apart from it. The library's own recovery held in `outrun`. |
| **Errors came after 10.0 to 10.2 s,** in `rails` with seed 945402418, and then in `dozes` in 3 runs of 3. A path dropped large packets towards a waiter, which was paused for a few seconds, and then dropped all. | The library counted its bound of 9.75 s from a small answer half a second into the fault. The peer's reset hides that unless the cut swallows it. | [Fixed.](bugs/small_answers_delay_bound.md) The earlier error after 10.14 s fits this, but its record is gone. |
| **Accesses to a healthy machine stand still for up to 8.5 s,** while large packets are dropped between theirs and a third. It showed in `turns` with seed 2379683. | the library; not traced further | **Open.** Nothing fails. [See below.](#a-black-hole-holds-up-other-pairs) |
| Accesses over `direct` took up to 6.6 s at 5% loss, in `echoes` with seed 945402421, on crowded cores. Two other machines were cut apart, and large sends of the same pairs got through meanwhile. | not traced | Open. Nothing failed. |
| Four late errors and a needless failure in `sealed_hub` with seed 945402422. | Overload: workers waited up to 17.7 s for a core, beside up to seven other trials. | With waits of at most 1.4 s the same seed had none. [Overloaded hubs](../docs/known-issues.md#overloaded-machines-and-large-jobs) are a known issue. |
| "Repeated ciphertexts" in `tapped` with seed 945402409. | The check took the zeros of a burst ping for ciphertext. | The tap now skips only those. A second model read that change, and found it as strict. |
| Twelve planted errors were missed, in `narrows` and `dozes`. | They needed a death, which those trials lack. | The two now have plants of their own. |

The first loads "at peak" were not. Each node of a mesh gets its own share of the processor, while all workers of a load get one between them. Beside four other trials a load made 135,000 operations, and by itself 11 million. So run loads beside nothing that is busy.

### A black hole holds up other pairs

Eight busy nodes on four hosts lose 1% of their packets, and two hosts at a time are cut apart for 11 s. These are the longest accesses between hosts that were not.

| the cut drops | adapters | cuts | longest, s | over 5 s |
|---|---|---|---|---|
| packets of over 300 bytes | 2 | 20 | 0.4 to 8.5 | 5 |
| the same | 1 | 5 | 0.3 to 3.0 | 0 |
| all packets | 2 | 5 | 0.1 to 0.9 | 0 |

Five of the twenty ran on 0837a005, before the last changes to liveness, and had the worst. A guess is that the sender behind the hole holds the receiving machine's window, as [one that trickles](standstills.md#a-sender-that-trickled-held-the-whole-window) did.

## After the last fixes

The check was repeated on **091e0f89**, built as the README says with `-DSENNIT_TESTS=ON`, on fresh seeds. No run was repeated. **The library broke no promise in it, and two runs had an alarm of the check's own.**

There were 69 runs with 61.5 million operations and 167 recoveries, and the judges caught all 57 errors that were planted in the records.

| runs | which | seeds |
|---|---|---|
| 3 loads at peak | `--faults 32 --gap 4`, with AEGIS, with AES-GCM and in the clear. They made 12, 18 and 19 million operations, and no worker waited over 0.41 s for a core. | 685822678, 685822679, 109942922 |
| 6 other loads | `sealed_hub`, `sealed_bindings`; `sealed_blocked_hub`, `sealed_unlaunched`, `loners`, and one over `tcp` | from 767347705; from 229425311 |
| 53 trials | All new ones, those of bundles, and most others. `replace` and `sealed_bundles` had AES-GCM, as `sealed_bindings` did. | from 108239723, and from 993668687 |
| 7 under ULFM | The cut-off rank. | |

| fault | count | fault | count |
|---|---|---|---|
| kill | 396 | cut between two machines | 74 |
| pause | 202 | heavy loss | 25 |
| one-way cut | 110 | notice | 24 |
| cut | 103 | unplugged adapter | 22 |
| cut of large packets | 85 | broken flows | 17 |
| close or exit | 83 | late, repeated and damaged packets | 7 |

Those are 1,148, without the faults of `chains` and `own_disks`, and without the stops of an instant that some trials make throughout.

**The slowest error came after 9.77 s** of its waiter's running time, in `sealed_shapes`. In the loads that was 8.59 s. By the clock a load's slowest took 11.96 s, at a waiter that was itself paused or computing, which P4 allows.

| alarm | cause |
|---|---|
| A needless failure in `sealed_bindings`, with seed 767347706. | The check. A Python worker computed while its peer was dead for 12 s, was then paused for 2.6 s, and got that failure at its first poll, as documented. The judge allows this only within 0.5 s of the computation's end, and counted the pause. |
| `lean`, with seed 993668690, ended with an exception. | The check. The record had been judged clean, but lacked the large write between hosts that one plant needs. |

Both are mended in the check, and both records now pass. A second model read that change. The judge now leaves the pause out of those 0.5 s, as it already did for the neighbouring rule.

Afterwards the library changed only in refusing ULFM on some builds of Open MPI. The seven runs under ULFM passed again on e1fd223c.

### The remaining trials

These ran on 8e5cb5e0, which has the release's library, with link-time optimisation and seeds from 104745385: `turns`, `echoes`, `identities`, `lossy`, `holes`, `idle`, `brinks`, `starved`, `tight`, `crowd`, `c`, `elastic`, `shrink`, `joins`, `sealed`, `adapters`, `flaps`,
`torch`, `distributed`, `sequels`, `repeats`, `few_ports`, `alike`, `shared_disk`, `flurries`, `dense_shrink`, `dense_proofs`, and `lean` and `mpi` again. Ten ran at once on twelve cores, beside compilers. They made 4.2 million operations. The trials of lanes ran only before the last fixes.

**28 were clean, and `lossy` with seed 104745387 was not.** At 30% loss, 63 of 166,376 accesses stood still for over the check's 5 s, although their pair had no fault. The first took 5.2 s, from just after a cut of another host had ended.
Nothing failed and no byte was wrong, so the five promises held, but the documents' promise that one peer stalls no other did not. It is not traced, and is a known issue.

To see whether it was new, that seed and the next five ran on 80c194a9 and on the release, without link-time optimisation. None of the twelve runs showed it.
The release made 5 to 26% fewer accesses in each, on other cores. Four simulated all-to-alls at 30% loss do not bear a slowdown out: they took 47, 74, 14 and 27 ms, against 50, 94, 17 and 25.
