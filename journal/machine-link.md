# The machine link

## The problem

Each process worked out alone whether a silent peer is dead or overloaded, so the cost followed the number of ranks. A simulated process for which 32,000 others
wait handled 28,000 packets a second while idle. The plan was one detector for each machine. The open choice was who speaks for the machine.

## The trial in the simulator

`sennit sim machine-link` (commit 431d9f36) ran a model of the link alone, on the simulator's network. Every machine watches the first one, which watches them all.
Each remote process has one deadline, which only the echo of our own clock advances. A heartbeat lists for how long each local process has been stopped.
The model has no data, no authentication, and no forwarding for a blocked port. Two speakers were tried:

- **An agent** is a process of its own with the only socket. A rank starts another when it has died or has not run for a quarter of a second.
- **A lease** can be held by any rank's thread. Every rank has a socket and answers what arrives there. Any rank that is awake repeats an unanswered
  heartbeat, half of the time to another port of the other machine.

All figures are simulated, from one seed each, with a timeout of 8.5 s. A wrong view is one machine's view of another in which a live rank was given up.
There are 2,046 views at 1,024 x 64, and 510 at 256 x 192.

| | agent | lease |
|---|---|---|
| idle, packets a second at the first machine: 1,024 x 64; 256 x 192 | 4,132; 1,135 | 4,091; 997 |
| the same at 1,024 x 64, with round trips of 1 ms and 50 µs a packet | 5,057 | 5,311 |
| wake-ups a second on an idle machine of 64 ranks; of 192 | 138; 378 | 136; 377 |
| a pause, a freeze, a cut in either or both directions or a narrow path, for 4.9 s, at 256 x 192 and 1% loss | nothing fails | nothing fails |
| the same for 11 s: the last report | 8.49 s | 8.31 s |
| a killed rank: the last report, at 1% loss | 0.14 ms | 66 ms |
| the speaker is killed on every machine | nothing fails | reported after 332 ms |
| the speaker is paused on every machine | nothing fails | only it is given up |
| the speaker's port is blocked for 11 s | **510 wrong views** | nothing fails |
| all ranks but one of each machine are paused for 11 s | only they are given up | **432 wrong views** |
| threads wait up to 0.5 s for a core, and a cut of 4.9 s; up to 2 s | **793; 2,046 wrong views** | nothing fails |

The last row is partly the model's fault: its ranks replace an agent that only waits for a core, and the new one waits too. But it shows what a lease gains.
Sixty-four threads that each wait for a core are rarely all late.

The interval between heartbeats was either fixed, at a sixteenth of the timeout, or a sixteenth of what is left of it. These are wrong views after a cut of 4.9 s at 1,024 x 64:

| | agent, fixed | agent, quickening | lease, fixed | lease, quickening |
|---|---|---|---|---|
| 50 µs a packet, no loss; 100 µs and 1% | 0 | 0 | 0 | 0 |
| 50 µs a packet, 30% loss | 44 | 1 | 30 | 2 |
| 200 µs a packet, 1% loss | 0 | 2,046 | 4 | 2,046 |

## The choice

**The lease.** It needs no program to be found and started, which a plug-in inside somebody else's MPI cannot do well. It has no single port or thread whose trouble
makes a whole machine look dead. The trial leaves three things for the real one to mend:

1. A retry to a random port rarely finds the one rank of 192 that runs. A machine whose socket is no longer read must send from one that is, and the other side must answer there.
2. The guess that quickening heartbeats are always better was wrong. They save a lossy path and swamp a slow machine. The rate must follow the measured loss, or
   what the other machine says it can take.
3. A second thread should watch the holder's `pidfd` and repeat the news at once, or its death takes more than 0.1 s to report under loss.

## What was built

[liveness.md](../docs/internals/liveness.md) describes it. It departs from the trial in three ways.

**No thread and no socket.** With ports of its own, the link would need its own place in a port range, its own TCP connections, adapters and detours, and a way to be found.
So heartbeats travel between the endpoints' own ports, and the lease is only the order in which they find the next one due. The price is that a heartbeat can stand in a slow
root's socket. Its retry then goes to a neighbour, which answers for the root. For the same reason nobody reads the kernel's state of a process: one that gets no core for 8.5 s counts as paused.

**Sessions are still checked.** Two live machines say nothing about one pair of ports, or about a peer that has given us up and whose reset was lost. A receive would then wait for ever.
So keepalives stay, within a budget for each machine, and no deadline depends on when one is sent: it counts from the question. A small job never exceeds the budget, and so never starts the link.

**Ports are checked against a third machine.** To report a blocked port in 10 s and yet outlast 5 s takes an exchange for each port every 3.4 s. At one machine that would be 38,000 packets a second for 65,536 ranks.
Spread over partners it is about 240 for every machine of 64 ranks.

The witness stayed. A machine whose ranks have all died can answer only at their vacant ports, and last words must outlive them. Each witness now holds a `pidfd` for two processes.

Of the trial's three points, the first is mended by *reminders*: a rank whose machine is no longer asked speaks up. For the second, the retries in a third of the timeout
are as many as leave a chance of 10⁻⁹ that all are lost, at the loss that the link has measured. Only the last eighth of the timeout is always quick, and only the few that loss has held back get that far.

### Wrong guesses

Each row is one simulated run before the change, and the same run after it had no failure. `gather` is `sim incast` with 7,999 strangers and 150 µs a packet.

| guess | what happened | now |
|---|---|---|
| A port that seems blocked should ask the peer itself too, and every retry may start a path search. | At 30% loss half of all ports seem blocked at any time. The hub of 7,999 handled 18,700 packets a second, and a cut failed 486 waiters. | Both wait for a longer silence: 5,500 packets a second. |
| With the link, a machine's processes need no common back-off for their probes. | A slow root got 8,400 probes in its first second in place of 2,100, and 2,997 operations failed. | `ProbePacer` kept it. |
| A session whose questions stay lost while heartbeats pass is broken. | Overloaded all-to-alls failed 245 to 15,495 operations. | The time counts only while questions are sent, and not while heartbeats stand in a queue. |
| A new link should presume 20% loss, to be safe. | `gather` drew 4,700 heartbeats a second into a queue of 1.5 s, and 29,524 operations failed. | It presumes none, and its first answers weigh more. |
| Only the machine that is asked need wake its idle ranks. | One side's questions do for both, so the other never asked, and 6 of 4,000 fault seeds failed. | Both wake theirs. |
| A heartbeat for which the provider has no room may be dropped. | With a send queue of one, the wakes and pings crowded out every answer. | They wait in a queue. |
| Every question deserves an answer. | A root that sends 170 packets a second spent 8 s on questions that its neighbours had long answered. | It skips those. |

### Results

`sennit sim hub --round-trip-us 1000 --socket 8M`, one seed each, before the two changes that end this page. The figures are the packets a second of the hub's whole machine before the fault.

| µs a packet, loss | fault | 1,024 x 64 | 256 x 192 | outcome |
|---|---|---|---|---|
| 200, 1% | a cut of 4.9 s | 3,713 | 2,586 | nothing fails |
| 200, 1% | one port in a hundred is blocked | 3,713 | 2,586 | exactly those fail, within 10 s |
| 50, 1%, `--sending` | the same | 4,306 | 2,930 | the same |
| 100, none | a kill | 3,591 | 2,492 | all fail within 10 s |
| 50, 30% | a pause or a cut of 4.9 s | 6,784 | 4,963 | nothing fails |

With `--sending` at 200 µs, the first contacts alone are twice what that machine can carry for 16 s. Then 124,343 operations fail at 1,024 x 64, and 3 at 256 x 192.

Twelve real ranks on one shared core ran the night over UDP for ten minutes with `SENNIT_PEER_TIMEOUT=1s`, and nobody was given up.

**Two aims were missed.** The code is about 750 lines longer, where it should have been 1,000 shorter: the witness and the pacing of probes stayed, and the link has a packet format and shared tables of its own.
And heartbeats are packets of their own, where the roll call rode on data. So a gather from 7,999 senders takes 4.5 s in place of 3.5 at 50 µs a packet, and 10.4 s in place of 7.8 at 100 µs.
That was 11.9 s before a machine's processes shared their patience with a late peer (11.6), and before a queue lengthened every gap.
