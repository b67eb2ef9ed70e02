# An answer ends a peer that had lived on its machine's word

**Found by** `sennit sim faults --seed 1920002719`, at 80c194a9. The bug is fixed.

**How it showed.** With the rations of 8,000 machines and 15% loss, a process gave a live peer up 30 ms after an answer from it. There had been no outage for three minutes.

**Cause.** The process had woken from a pause with a lone answer, which a second must confirm. It then got no turn to ask for 177 s, and its machine's word kept the peer alive.
The next answer was measured against the first, so it seemed to end a silence of 177 s and was lone again. It was also the newest proof, so the word no longer counted, and the bound of 9.75 s had long passed. The confirmation was lost, and the next check came before its repeat.

**The fix.** The silence between a lone answer and the next begins only where the machine's word stopped counting, as any other silence does. Where a question was open throughout, as in a small job, nothing changes.

**Test.** `Watch.TheNextAnswerOfAPeerThatItsMachineHasLongVouchedForDoesNotEndIt`, which fails without the fix.
