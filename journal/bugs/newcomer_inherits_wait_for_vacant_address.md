# A process at a new address can be reset by a peer that had long waited for that address

**Found by** the first run of `sennit chaos trials --seed 2 sealed_workers`. It failed in both of its two runs, and so did the one run of its plain twin, `workers --seed 2`, all on four busy cores. So encryption is not the cause.
The bug is open. No data was lost. Whether 9eaccee6 has it is not known.

**How it showed.** Rank 10 had operations pending for rank 3, at whose address nobody had yet listened. Rank 3 started 11.2 s into the trial, and at once received nothing for 2 s. Rank 10 received nothing from 11.9 to 14.1 s.
In the two records that were kept, rank 10's wait ended with `peer_unreachable` after 9.8 and 10.5 s, and 18 and 81 ms later rank 3's operations failed with `session_reset`. Rank 3 had met only 2.7 and 3.9 s of outage, which must fail nothing.
Rank 10's next introduction succeeded at once.

**Cause,** which is inferred from those times. The two short cuts keep the handshake from proving to rank 10 that rank 3 lives. So its deadline still counts from the time when the address was vacant, and it gives up a session that rank 3 has already opened.

**Test.** The trials above, which `./test` does not run. They stay as they are. Six scripted runs of two workers with such cuts did not fail, and nor did two of seed 2 with 24 faults at a rate of 200.
