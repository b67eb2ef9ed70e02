# Under ULFM, a rank that was cut off finished the job alone

**Found by.** A check of the promises, by a model, at 80c194a9. It is the gap that [the review of an earlier fix](ulfm_woken_rank_goes_on_alone.md) had left.

**How it showed.** Only the launcher could reach rank 2 of 3. The others gave it up, committed 20 more steps, and crashed. Rank 2 had been stopped for a second, and so had not reached its own deadline yet.
It took the launcher's news, shrank to itself, and finished from its old state. The command's status was 1.

**Cause.** A crash took a rank out of the count of a majority, unless this rank had been paused for long. A pause was only one of the ways to have been given up unawares.

**Fix.** A rank that learns of a crash is in doubt if any other has been silent for three quarters of the peer timeout, by the plain clock, or is a suspect. It need not be the one that crashed, which may have had the verdict from another.
So is a rank that reads a verdict, since nothing has watched its sender since that came. Neither applies if all others together are no majority. Once a majority has answered, the crashed ranks leave the count, so a job with long steps still survives one crash after another.

**The first fix was not enough.** It judged a crash at the detector's next look. In 14 of 20 runs Open MPI had finished the job on the launcher's news before that. And a lone survivor, which need not poll, looked only in `MPI_Finalize`, found a long silence, and exited:
`stencil_survives_all_ranks_but_one` caught that. So the plug-in now judges the news before Open MPI takes it. An Open MPI that binds its own functions directly cannot be entered there, and keeps both faults.

| other option | why not |
|---|---|
| Judge by `Endpoint::silence_of`. | It excuses our own pauses, and the peers do not. |
| Add the pauses that the plug-in's thread sees. | It misses short ones, and a starved progress thread. |
| Stop the MPI whenever a majority has long been silent. | It needs no hook, but misses a verdict that comes by way of a rank that is still heard. |
| Call the roll after every crash. | A job could no longer lose most of its ranks at once. |

**Test.** `ulfm_cut_off_rank_goes_on_alone` failed 3 of 3 runs without the fix.

**Cost.** A rank that computes while most others crash now exits after 6.4 s of their silence, and not after 8.5. A crash in the last two seconds before a lost machine is given up counts against the majority.

**Review.** A model that did not write the fix made 19 runs of 16 variants, and none went wrong. In them the cut healed as the others crashed, or they exited in order, or the rank computed, or had threads.
Its author then killed three of five ranks, one in each step of 7 or 11 s, and the last two finished. A verdict by way of a third rank was only reasoned about.

**Builds that the fix cannot reach.** An Open MPI that was linked with `-Bsymbolic-functions` has no import to redirect. That was first only listed as a known issue, but it is the same wrong answer, so ULFM is now refused there.
`ulfm_refuses_self_bound_open_mpi` binds that one import in a copy of the library, as such a link would. No real build of that kind was tried.
