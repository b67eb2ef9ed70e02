# A receive that matches a dead sender's message after its own pause fails late

**How it showed.** A process posts a receive from any peer, and is paused for 4.8 s. Meanwhile the first packets of a message arrive, whose sender has crashed. The receive matches when the process wakes, and is still pending 11.6 s after the crash,
when a restart ends it. Its deadline would have run out after 13.3 s. That is within 10 s of the match, but a process's own pause is to add nothing to the bound. Nothing is lost or wrong.

**Found by** a sweep of 40,000 simulator seeds, in `sennit sim faults --seed 7105556`. It was the only violation. It has not been reproduced on real processes.
Seeds 82167780 and 93629031 have the same pause and crash. There a receive that is posted 12 s after the crash still gets the dead sender's message, which was read when the pause ended.

**Cause.** The receive waited for nobody in particular, so the sender was not watched during the pause. The watch begins when its packet is read, and the silence is counted from then.

**Attempt.** The watch began when the packet had arrived, if that was over 1.25 s ago, and left at least 1.5 s to listen. It broke nothing in 4,000 seeds, and did not mend this one, whose provider does not say when a packet arrived.
It was not kept, since it would also shorten the deadlines of [a starved root](starved_root_is_given_up.md), which reads every packet late. Without arrival times, a process that watches nobody has no timer to tell it that it was paused.

**Fix.** Every packet has a bound on its age, by its sender's clock. If one begins a watch, as much of its age as a pause of ours explains counts towards the 10 s, until the peer answers: see `Liveness::took_old_packet`.
A root that is only behind has had no pause, and keeps its deadlines. A pause shows by a late timer, or by a packet's time of arrival.

**Tests.** The scenario `unread_message_delays_error`, and `UnreadMessage.HasItsSenderGivenUpWithinTenSecondsOfFallingSilent`.

**Over `tcp`,** a provider that has not been polled for a second asks the kernel when each connection's latest bytes came. The scenario `own_pause_counts_for_unread_message` shows that on real processes. `direct` has the times of `udp`.

**What remains.** Shared memory has neither times of arrival nor ages, and a provider of the user's may lack the times. Counting a packet's whole age there was weighed. But the bound on that age loosens by 3.6 s in an idle hour, so a fresh packet could use up a deadline.
