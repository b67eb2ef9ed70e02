# Behind a rate limit of 1 MB/s without a queue, live peers are given up

**Found by** a model that tested a7e0636c.

**How it showed.** Sixteen pairs exchanged 1 MB. Within 30 s, 20 to 28 of the 32 processes got `path_drops_data` or `peer_unreachable`. Nothing failed at 4 MB/s, or behind a queue of the same rate.

**Cause.** The hosts went on sending 5 MB/s. By reading, loss without a queue counts as random, and `Policer` begins no trial while so little gets through.

**State.** It is open, and no fix was tried.

**Test.** The scenario of this name is an expected failure. Its limit is 400 KB/s, since senders on crowded cores are too slow to show the bug at 1 MB/s.
