# At a round trip of 130 ms or more, a clean path fell to a few packets for good

**Found by** a model that tested 869f71c4.

**How it showed.** A stream without loss fell from 18 MB/s to 40 kB/s, and stayed there. Reads of 8 bytes waited for 35 s.

**Cause.** The rule is that no packet is said to have waited longer than its round trip exceeds the least one. The least round trip had 16 bits, and so stopped at 67 ms. The rest of a long round trip passed for a queue, once the one-way baseline had drifted, and the receiver closed its window.

**Fix.** `QueueingDelay` keeps a least round trip of up to 4.3 s. It takes six bits from the baseline, which still holds a wait of 8.6 s, so an idle peer costs no more. A floating format was not used, since its rounding would itself look like a queue.

**Test.** `QueueingDelay.ARoundTripCorrectsAWrongBaselineOnPathsOfAnyLength`, which failed before.
