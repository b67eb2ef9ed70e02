# At a hub, a process whose port is blocked gets its error after more than 10 s

**How it showed.** 2,000 endpoints of one machine wait for a hub, and packets to one of their ports are dropped. That receive fails after 15.7 s.

**Cause.** The processes of a machine take turns in asking a hub, and accept each other's proofs for two of the hub's gaps (`RateContract::vouching_ends`). The deadline starts only after that.

**It is open.** An error within 10 s, with an outage of 5 s tolerated, needs an answer at each port about every 3.5 s. For 8,000 peers that is 4,600 packets a second at the hub, in and out, before any retry. A hub that takes 200 µs for a packet carries 5,000.

**Test.** `tests/bugs/hub_error_is_late`, an expected failure.

**Attempts that failed.** Accepting neighbours' proofs for only 1.25 s passes the check, with 9.7 s. But every process then asks for itself, and large jobs collapse, which is worse. Doing so only while the hub's answers are
prompt did not help: the load itself makes them late, and by then peers are given up. All figures are simulated, with 8,000 peers.

| | as it is | 1.25 s | 1.25 s while answers are prompt |
|---|---|---|---|
| messages delivered in a gather at 200 µs a packet | 7,999 | 0 | 0 |
| waiters that fail at a hub with 100 µs a packet and a cut of 4.9 s | 0 | 7,598 | 7,983 |
| packets a second at that hub, undisturbed | 4,016 | 10,000, its limit | 10,000 |

Not tried: one question from each machine that names its waiters, which the hub answers at each port. That would halve the cost.
