# Two processes give each other up on a link of 128 kbit/s

**How it showed.** `sennit sim all-to-all --ranks 2 --per-host 1 --size 200K --gbit 0.000128` has no fault, and fails after 8.5 s. At 256 kbit/s it does not. It failed before the present rules for lone answers too.

**Cause.** It was not traced. The pair sends 1,400 packets in that time, several times what the link carries. Probes of 512 bytes, which back off only to 50 ms, and their answers would alone fill it.

**It is open.** No fix was tried. Probes come so quickly because heavy loss needs that.

**Test.** `tests/bugs/slow_link_gives_up_live_peers`, an expected failure.
