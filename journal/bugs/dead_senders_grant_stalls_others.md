# After its own long pause, a receiver keeps its window granted to a dead sender

**Open.** A receiver was paused for 11 s, and one of its senders died meanwhile, with nobody to prove it. For 5.5 s after it woke, until it gave that sender up, no other sender got a grant. Nothing failed or was lost.
But one dead peer is to stall no other. **Found by** [the promise check](promise-check.md#a-third-check), in `echoes --seed 277708`.

**Cause.** A grant is taken back when its timer has expired three times, and each expiry needs the consent of `RateContract::admit_probe`. That wants a gap since the last question which grows with the silence.
Keepalives count as questions, and after so long a silence they come sooner than that. So the timer is put off again and again: a build that printed it showed no expiry in 5 s.
What is left is the write-off of all grants. That takes a second, or eight while the endpoint counts as overloaded, which one late packet can bring about.

**Attempts.** None yet. Taking a grant back sends nothing, and so need not ask the contract. But the senders of a hub, or on a slow link, are rightly silent for seconds.

**Test.** `tests/bugs/dead_senders_grant_stalls_others`, an expected failure. It shows only the wait of a second for the write-off, against 0.3 s if the senders live. The longer stall repeated among eight busy nodes with 5% loss,
but not in so small a job.
