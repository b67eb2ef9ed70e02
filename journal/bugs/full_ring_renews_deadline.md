# Over shared memory, a large post to a stopped peer starts its deadline anew

**How it showed.** An atomic to a stopped neighbour failed after 16 s if a write of 4 MB followed it after 7.5 s.

**Cause.** A writer that stalls looks at the reader's position afresh. It found that the reader had moved, long ago, and counted that as a proof of life as of now.

**Fix.** Only a frame or a notice from the peer is a proof. A peer that only reads still answers probes.

**Test.** The scenario `full_ring_renews_deadline`: the error now comes after 8.4 s.

**Cost.** A reader that says nothing while it reads is probed about twice a second.
