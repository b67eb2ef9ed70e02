# A live peer is given up where a cut that has a detour meets 30% loss and a pause

**How it showed.** In the simulator's harshest family of seeds, a path is cut, most relays are dead, links lose up to 30% each, and a pause of almost 5 s follows. A live peer was given up in 10 or 11 runs of 40,000.

**Cause.** A detour crosses such links four times in a round trip, and only about 3.5 s are left to find one. After 48 guesses a search slowed down until half of the deadline, even if a relay had responded. After a move it went on guessing, while the probes that renew the deadline kept their usual pace.

**It is open.** It is rarer: 3 in 80,000 (`sennit sim faults --seed 2000641000001 --runs 40000`, and the same from 2000642000001). A search that has had a response keeps its full pace, and after a move it probes the new path at every step. What is left are runs in which too few of the 48 guesses meet the one live relay. More guesses would exceed what a paused peer may be sent.

**Test.** `tests/bugs/heavy_loss_gives_up_live_peers`, an expected failure.

**Cost.** More trials towards a late peer: the senders of a gather of 8,000 at 200 µs a packet send 131,000 packets, where they sent 93,000, with the change to narrow paths included.

**Attempts that failed.** Moving on the first response in a hurry made no difference in 2,500 runs with the worst loss (4 failures against 3).
