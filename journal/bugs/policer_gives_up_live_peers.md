# Behind a rate limit of 1 MB/s without a queue, live peers are given up

**Found by** a model that tested a7e0636c.

**How it showed.** Sixteen pairs exchanged 1 MB. Within 30 s, 20 to 28 of the 32 processes got `path_drops_data` or `peer_unreachable`. Nothing failed at 4 MB/s, or behind a queue of the same rate.

**Cause.** The hosts went on sending 5 MB/s. By reading, loss without a queue counts as random, and `Policer` begins no trial while so little gets through.

**State.** It is open. Sending no new data once the oldest bytes had been lost two or four times changed nothing: 30 of 32 still failed, and as much was sent. A log showed why. Hardly any new data is sent anyway.
The load is probes, ACKs and the one retransmission that each answer allows, at up to 300 answers a second for a session. A fix must pace those by a rate, which also has to fall below the pacer's least one.

**Test.** The scenario of this name is an expected failure. Its limit is 400 KB/s, since senders on crowded cores are too slow to show the bug at 1 MB/s.
