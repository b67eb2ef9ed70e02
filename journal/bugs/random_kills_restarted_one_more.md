# A hundred kills once caused 101 restarts

**Found by** `random_kills_leave_every_bit` under PyTorch 2.13, with `SEED=843542421`, on the code of 0b719a6d and on loaded cores. The bug is open, and is not traced.

**How it showed.** The job went through 76 recoveries and ended with status 0, but its log had 101 restarts for 100 kills. So one rank had ended by itself. The test stops at that count, so the weights were not compared.
Only the end of the log was kept, from epoch 65 on, and it shows only kills. The rank may have raised an error, which could be the program's own assertion that no commit was lost. That cannot be ruled out.

**What was tried.** An earlier run with that seed had exactly 100 restarts. Seven further jobs on loaded cores, which stopped at the first such end, had none in over 350 kills, of which over 90 were under PyTorch 2.13.

**A likely cause** showed in `survive_misses_plain_attributes`, which failed once because a rank refused the vote at the loop's beginning: "rank 0 has gone on to its next collective".
That rank had waited for 0.5 s and then looked at its neighbour, which had meanwhile passed the same vote. 9eaccee6 has that race too, but the new vote after the load more often waits so long.
A first cure waited once more, which only narrowed the race. Ranks now show their count of votes, and a neighbour that has come to the same vote is never ahead.
`a_late_vote_is_not_refused` forces the race, and fails with either earlier version. It needs a restart: only the vote after a load leads straight to the program's own collectives.

**Next.** The scenario now prints the lines before any restart that no kill explains.
