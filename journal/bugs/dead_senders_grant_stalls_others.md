# After its own long pause, a receiver keeps its window granted to a dead sender

**How it showed.** A receiver was paused for 11 s, and one of its senders died meanwhile, with nobody to prove it. For 5.5 s after it woke, until it gave that sender up, no other sender got a grant. Nothing failed or was lost.
But one dead peer is to stall no other. **Found by** [the promise check](promise-check.md#a-third-check), in `echoes --seed 277708`.

**Cause.** A grant is taken back when its timer has expired three times, and each expiry needs the consent of `RateContract::admit_probe`. That wants a gap since the last question which grows with the silence.
Keepalives count as questions, and after so long a silence they come sooner than that. So the timer is put off again and again: a build that printed it showed no expiry in 5 s.
What is left is the write-off of all grants. That takes a second, or eight while the endpoint counts as overloaded, which one late packet can bring about.

**Fix.** Taking a grant back sends nothing, and so need not ask the contract. If the receiver has been paused since the sender's last proof, and the sender has used up a third of its deadline, its share of the window goes to others.
That is at once after a pause of about 4 s or more. A grant stays valid, so a sender that lives loses nothing, and counts again with its next bytes. One that was still queued is passed over until it answers.
A hub may not ask such a sender for many seconds, so it grants as before, and takes the grant back when its timer first comes due.

Without a pause nothing changes: 106 simulated jobs on overloaded machines and slow links, and the gather of 8,000, give the same figures as before.

**Attempts that failed.**

| attempt | result |
|---|---|
| A retried keepalive counts as a repeat of the grant. | Still a second. Answers seem late after a pause, so the retries are 0.4 s apart. |
| The same rule for any sender that is so silent, with or without a pause. | It cures the bug, but the senders of overloaded machines and slow links are rightly that silent. Jobs that were beyond their limit had more failures: 7,348 in place of 4,485 at 600 µs a packet. |
| That, if the grant has also gone unused for as long. | Four ranks fail at 192 kbit/s, and eight at 320, which used to finish. |
| After a pause, but only when the grant's timer comes due. | 3 of 48 runs took 0.9 s. Packets that have lain unread make all timers long, and a dead sender that was still queued gets a new one. |

**Tests.** `DeadSenders.KeepNobodyWaitingAfterTheReceiversPause` took a second among 200 machines, and takes 2 ms, or 0.1 s after a pause of 4 s. The two tests beside it are for senders that were queued. In the scenario `dead_senders_grant_stalls_others` the slowest write took a second, and takes about 30 ms.

**Cost.** After a long pause, the grants of live senders are taken back too unless they answer first, so a second window may be on its way for a moment.

**What is left.** After a pause of under 4 s in a job of about a hundred or more, the others still wait for the write-off after a second. Under overload the rule above comes first, after at most 2.8 s.
A dead sender that was queued between two records is not watched. It gets its grant, which is taken back as it is without a pause.
