# In a crowded range of ports, a restarted rank can take 9 s or more to join

**Found by** a model that made `restarts_swap_ports_in_range` stricter.

**How it showed.** With 32 ranks in 100 ports, about one restart in 16 took 8 to 11 s. Two of about 2,700 took over 20 s, over `tcp`.

**Cause.** Without `survive`, a restart first asks whether the rank's last process still answers. If something silent has taken that port, only the peer timeout says no. In the two longer cases, the first request to the bootstrap server had also gone unanswered, which is not traced.

**State.** It is open, and no fix was tried. That scenario's wait for a join was 60 s, was cut to 20 s in aab8fe88, and is 60 s again. The check that it ports has no such limit.

**Test.** The scenario of this name is an expected failure.
