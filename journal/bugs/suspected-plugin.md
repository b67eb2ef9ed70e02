# Suspicions about counters and the plug-in

| suspicion | trial | outcome |
|---|---|---|
| A buffered send's later failure is not counted. | `Incarnations.ABufferedSendThatFailsLaterIsCountedAsAnError` | True, and fixed: the plug-in counts it in its send counter, by `Endpoint::count_late_failures`. An operation's own counter may be gone by then, so it counts the send once. |
| `Counter::value` swallows the wake-up for an error. | `Counters.TrywaitRefusesOnceForEachChangeThatTheClientHasNotRead` | True, and [fixed](counter_trywait_sleeps_through.md). |
| A key that a client chose is valid again after a restart. | `Incarnations.AWriteForAnOldIncarnationDoesNotLandInANewOneThatChoseTheSameKey` | True, and [fixed](chosen_key_reaches_new_incarnation.md). |

## MPICH's tests

About 20 of them had failed over the plug-in under Open MPI 4.1.4. The lists `pt2pt`, `rma` and `comm` of May 2017 were run under `sennit mpirun` on one machine: those that need at most 6 ranks
and no arguments, and that compile alone. 142 of 157 passed within 20 s on four busy cores. None of the others was traced to Sennit.

| tests | what the controls showed |
|---|---|
| `lock_dt`, and its two variants | `lock_dt` fails alike on Open MPI's own TCP. `osc/pt2pt` corrupts the heap in an `MPI_Get_accumulate` of 32 KiB into a vector type. It does not with a larger `osc_pt2pt_buffer_size`. |
| `badrma`, `rmanull`, `win_info` | They fail on Open MPI's own TCP too. |
| `put_bottom` | It hangs over `tcp;ofi_rxm` too. |
| `sendrecv1`, `putfence1`, `getfence1`, `accfence1`, `putpscw1`, `accpscw1` | The first four take longer than 20 s on Open MPI's own TCP too. Only `putfence1` was given more time, and showed [a wrong answer of `pml/cm`](mpi_sends_from_wrong_offset.md). With that repaired, all six ran to the end without an error, in 11 to 24 s on three cores. |
| `large-acc-flush_local` | It passed when it was given more time. |
| `mprobe` | It hangs over `tcp;ofi_rxm` too: `MPI_Mrecv` of a synchronous send is a known fault of `mtl/ofi`. |
