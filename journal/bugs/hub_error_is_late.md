# At a hub, a process whose port is blocked gets its error after more than 10 s

**How it showed.** 2,000 endpoints of one machine wait for a hub, and packets to one of their ports are dropped. That receive fails after 15.7 s.

**Cause.** The processes of a machine take turns in asking a hub, and accept each other's proofs for two of the hub's gaps (`RateContract::vouching_ends`). The deadline started only after that.
The same held for the hub, with the proofs of a roll call.

**Fix.** An error within 10 s, with an outage of 5 s tolerated, needs an exchange at each port about every 3.4 s. A hub can afford those, but not while it catches up after an outage.
So `PortChecks` makes them while the traffic with the peer's machine is calm, and holds a process to its own proof only on evidence that it alone is affected: a later question of a neighbour's was answered, and its own was not.
It is then asked quickly, other paths are searched in a hurry, and the error comes 9.75 s after its last proof. [What is left](hub_error_is_late_amid_trouble.md) is a fault of one port amid other trouble.

**Tests.** The scenario `hub_error_is_late` (9.7 s), and the tests `Hub.*` with the new fault `ports`. With 8,000 simulated peers, of which 79 are cut off, all 79 get their error in time, and none does for a cut of 4.9 s.
That holds at 0, 1 and 10% loss, with 2, 8 and 64 to a machine, and whether or not the hub waits for them too.

**Cost.** A calm hub of 8,000 carries twice the keepalives: 4,600 packets a second and not 2,200, or 7,700 and not 3,900 if it waits for its peers too. In the second case, at 200 µs a packet, a pause of 4.9 s already failed 24 waiters,
and now fails several hundred. At 100 and 150 µs it fails none, as before.

**Attempts that failed.** Accepting neighbours' proofs for only 1.25 s passes the check. But after any outage every process then asks for itself at once, and large jobs collapse. Doing so only while the hub's answers are
prompt did not help: the load itself makes them late, and by then peers are given up. All figures are simulated, with 8,000 peers.

| | before | 1.25 s | 1.25 s while answers are prompt | the fix |
|---|---|---|---|---|
| messages delivered in a gather at 200 µs a packet | 7,999 | 0 | 0 | 7,999 |
| waiters that fail at a hub with 100 µs a packet and a cut of 4.9 s | 0 | 7,598 | 7,983 | 0 |
| packets a second at that hub, undisturbed | 4,016 | 10,000, its limit | 10,000 | 8,200 |
