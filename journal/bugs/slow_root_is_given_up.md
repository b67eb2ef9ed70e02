# In an incast of 999 real senders, a root that is slow but running is given up

**How it showed.** 1,000 polling ranks share 8 cores, and 999 of them send to one. That root runs for about 7 ms in each second. After 8.5 s hundreds of sends fail with `peer_unreachable`.

**Cause.** Not established. A root that has had 60 ms of processor time cannot have greeted 999 senders one by one, and nothing else tells them that it lives.

**It is open.** No fix has been tried yet. The first to try: a root that is behind answers one process of each machine first, hellos included, and the others accept that proof.

**Test.** `tests/bugs/slow_root_is_given_up`, an expected failure.
