# Under ULFM, a rank that had been given up woke and finished the job alone

**Found by.** One failure of `ulfm_job_without_survivors_succeeds` in CI, at 8a8a0ac8.

**How it showed.** Rank 2 of 3 was paused, and the others went on without it. They were then killed, and rank 2 was woken. It shrank its communicator to itself, and ran to the end from its old state,
though the manual says that it exits. It could thus have overwritten what the others had saved since. The command's status was 1.

**Cause.** A rank that has exited no longer counts towards a majority, so rank 2 was a majority of one. Only the ranks that have given a rank up refuse it, and those were gone. The test mostly passed
because their resets lay in its socket, and were read before the launcher's news of their exits. Open MPI acts on that news by itself, so it could also finish between two of the detector's looks.

**Fix.** A rank that was paused for three quarters of the peer timeout, or that a peer has reset, is in doubt. It calls the roll before Open MPI may do anything more, and exits still count against it
until a majority has answered. A thread that only reads the clock tells a pause from a long computation.

| other option | why not |
|---|---|
| Rely on the resets alone. | They are lost if the rank's socket is full, or its machine was frozen. |
| Judge by `Endpoint::silence_of`. | It excuses the process's own pause, and reads 3 s after a long one. It reads the same in a rank whose peers were killed while it computed. |
| Call the roll after every long gap between MPI calls. | Each rank would ask all others after each long computation. |
| Publish each verdict at the launcher, and look it up. | That is exact, but the survivors would wait for the launcher's machine during an outage. |

**Test.** The scenario `ulfm_woken_rank_goes_on_alone` stops the rank between two calls, and lets the launcher's news arrive first. In one case no reset reaches it. In the other one reset does, and
its own timeout is too long for the pause to count. Each failed 2 of 2 runs without the fix.

**A wrong guess.** We expected resets from both ranks to show the bug too. They do not: Open MPI polls the plug-in before it has taken all of the launcher's news, and the rank exits as a minority.
For the same reason a rank that has computed for the peer timeout, while all others were killed, exits although it might go on. That errs on the safe side, and is a known issue.

**Cost.** Under ULFM, a thread in each rank that wakes every 0.8 s. If a whole job is suspended for over 6.4 s and most of its ranks are killed meanwhile, the rest exit.

**Review.** A model that did not write the fix tried these on three hosts, once each unless a number is given. None went wrong.

| trial | outcome |
|---|---|
| The whole job is suspended for 7 or 12 s, and its ranks wake 0.3 or 1.5 s apart. | All finish, and none shrinks. |
| A rank is paused for 6.8 s, and the two others are killed a second after it wakes. | It finishes alone, as it may. |
| The lowest rank computes while it is cut off from all but the launcher. The others go on and are killed (2 runs). | It exits as a minority. |
| The same rank polls and hears nothing, and the others are killed as soon as they have shrunk (3 runs). | It has already exited. |

By reading, two gaps remain for a rank that is cut off and never paused, and so is not in doubt. One that computes is safe only because Open MPI polls the plug-in before it takes the launcher's news.
One that polls would go on alone if the others gave it up, and all crashed, before its own deadline. With equal timeouts that leaves about a second, and the launcher must still reach it.
