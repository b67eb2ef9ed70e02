# A reported lag, and an agent for each machine

**Neither is in the library.** They were to be merged only if liveness became smaller than at 9eaccee6, and P4 no weaker. There are two designs, for `git am`.

| | lines of liveness | P4 | the night on crowded cores |
|---|---|---|---|
| 9eaccee6 | 9,638 | | gave live ranks up |
| the library at 3b0b47e5 | 9,938 | as before | gave nobody up [at 256 ranks on a core](#the-nights) |
| [reported-lag.patch](patches/reported-lag.patch), on 4c556709: a lag, and an agent that counts unread bytes | 10,063, on a base of 9,859 | [weaker](#what-cannot-be-had) | better than its base, in one run |
| [agent.patch](patches/agent.patch), on 3b0b47e5: an agent that gives [receipts](#receipts) | 10,205 | as before, in its staged cases | no gain has been shown |

Figures are simulated unless they say otherwise. Real runs had three or four cores of a busy AMD Zen 5 machine, and are single runs unless a count is given.

## Why neither was merged

**The released promise covers the case that the lag gives up.** It lets a fault of one pair of ports be reported late only above 170 sessions. So that number is part of the promise, and not just of the code.
A process whose socket overflows has no evidence of any one waiter's packets. It must be waited for above 170 sessions, as the starved gather demands, and be reported in 10 s below. Nothing else tells those two histories apart.
By this reasoning, no rule without a count of sessions keeps both.

**The lines are not there to delete.** Nearly all of the files in [the table](#the-size) were read again, and a search for copied code found only one likeness of shape in them. Three simplifications removed 44 lines, 38 of them in those files:
a probe's watch became a request, the endpoint table keeps times as times, and a report's lists are encoded in one place. Membership is a third of the count, and is agreement, teams and spares, which no agent replaces.
Receipts make only the check of starvation needless, which is 46 lines. They cost a packet for each waiter, so they cannot replace the excuses and the respite, which are for hubs that cannot afford that.

**The lock cannot be avoided instead.** `MAP_POPULATE` holds the address space for reading, so any `shmat`, `mmap`, `munmap` or `mprotect` waits, and the C library's allocator makes the last three.
The study below found the progress thread in `shmat` at a first contact, and in `mmap` and `mprotect` during the night. Attaching earlier would pass its check and leave the fault, so that was not done.
A cure needs an allocator of the library's own, over space that is reserved at the start. `allocating_rank_is_given_up` still fails after 9.0 s. Two attempts to sample that wait again caught nothing.

## Receipts

The agent finds sockets with unread packets by `sock_diag`, borrows one by `pidfd_getfd` if its oldest packet is 0.2 s old, and peeks at them all. Each header has its sender's clock in the clear.
If the process has a runnable thread, the agent echoes each sender's latest padded packet in a signed receipt, **from the borrowed socket**. That passes between the same two ports as a real answer, so the waiter takes it as one.
It needs no lag, no mark of the rank's, no lease, no port of its own and no new packet from the waiter. It finds spare sockets and further adapters by their inodes, although no test has tried those.

| check | result |
|---|---|
| seven staged cases on 1,200 seeds each, at 0, 1 and 10% loss: waiting for a minute, a short cut and a pause of the agent, a stop, a cut of one pair either way, one that turns, and a narrowed port | all pass |
| the same before packets in envelopes got receipts | 2 seeds gave the rank up, since loss had made a waiter change its path |
| `allocating_rank_is_given_up`, real | delivered after 18.7 s |
| a process that spins with the domain's lock, real | waited for over UDP too |

What is left of it:

- **It has not helped the night,** and it failed one that the library passed. That was not traced. One thread with the same share of a core as each rank may be too slow to peek at so many sockets.
- A rank counts as paused, as it does now, once its socket is full, on a detour or another flow, and where `pidfd_getfd` is refused, as between siblings under Yama.
- An agent that is paused while it holds a socket keeps that port bound, and one that is killed then leaves its offset for peeking set. No test stages those.
- The agent cannot verify a session's packet. Whoever sees the session's id could collect receipts for future timestamps. A receipt should carry its machine's clock, and be refused when old.
- Only its own tests, and those of `wire` and the witnesses, were run. The protocol's page and the Wireshark dissector lack the new packet.

## The nights

These are real, on three cores, with default settings, and have two or three steps. 12 x 64 on three cores is as crowded as 32 x 64 on eight.

| hosts x ranks | ranks on a core | the library at 3b0b47e5 | with receipts |
|---|---|---|---|
| 3 x 192, plain and surviving | 192 | nobody was given up in 10 runs of each | not run |
| 12 x 64, plain and surviving | 256 | the same | the same, in one surviving run |
| 20 x 64, surviving | 427 | nobody was given up | live ranks lost touch, and it had not ended after 80 s |
| 32 x 64, plain and surviving | 683 | both gave live ranks up | so did both |

In two surviving runs of 12 x 64, a rank logged that it suspected one that had closed. Both ended well, without a recovery.

The rest of this page is about `reported-lag.patch`.

## The problem

An independent study of 9eaccee6, made by a model, found that the surviving night of 16 x 64 gave live ranks up in two runs of three. Library threads waited for the lock of the address space for up to 20 s.
In 45 of 91 such cases over datagrams the waiter had no word of the peer's machine, and in 37 that word was over 3 s old.

## The rule

A heartbeat carries a *lag* in place of the bit *behind*: for how long packets have lain unread, or more peers have been owed an answer than one pass serves.
The longest lag of the two sides is taken off the time of an unanswered question. The error comes at the bound unless over 2.5 s have not counted, which is the constant that was there already.
The link also starts for any peer that has been silent for 1.25 s. Over shared memory a runnable thread is a proof, without limits.

| guess | what happened | in the patch |
|---|---|---|
| Drops must stop the mark. | They were left out, and the starved gather passes. A cut at a hub that counts many drops is now reported in 10 s. | Drops are loss. |
| The rule for lone answers can stay as it is. | The starved gather had 1,195 to 1,364 failures in 4 of 4 seeds, since every answer of that root is late. | An answer is not lone if a lag of over 2.5 s explains it. All four pass. |
| The present lag is enough for that. | After a stall of 20 s, the first answer ended the session in 4 of 600 seeds. | The longest lag since the question counts. |
| The wait of heartbeats in queues is part of the lag. | Packets that the network held put errors off, in `HeldPacketsThatTrickleIn...`. | It is not. |
| A link that starts early may discount time at once. | `hub_trusts_any_answer` took 10.1 to 10.2 s in real runs. | Only once there is a word, or a question is refused: 9.7 to 9.8 s. |
| A lone answer without a word should count from the last proof. | A link of 128 kbit/s failed in 4 of 8 seeds, and crowded detours in 16 of 40 in place of 8. | Dropped. |
| The search for a path is quick enough without the excuse. | With a quarter of all flows broken and waits of 300 ms for cores, 4 of 4 seeds failed. The excuse had hidden searches of over 9 s. | A search that hurries moves sooner, unless the link is overloaded. That incast takes 11 to 18 s in place of 23 to 28. |

Crowded detours at 3 Mbit/s failed in 10 of 40 seeds with the first commit, against 9.

### Why `hub-matrix` failed

Every heartbeat and keepalive of the failing runs was logged. At 200 µs a packet the hub's machine carries 5,000 packets a second, and the heartbeats of 1,000 machines take 3,300.
A question that an outage has swallowed counts as a *loss* once the machine is heard again, and a loss is repeated outside the ration of 400 a second. So 1,800 to 3,000 repeats a second followed each outage.
The queue grew to 1.2 s, with some answers after 3 s, and the last machines got no word in time. The respite had hidden that, by sparing the hub once three heartbeats were late.

Now a loss keeps to the ration while the last heartbeat was late. That uses the count which was there already.

| waiters of 7,999 that fail at 200 µs and 1% loss | a cut, queue of 4 MB | a pause, 64 MB | what it costs |
|---|---|---|---|
| the first two commits | 30 | 44 | |
| every late heartbeat slows the repeats | 0 | 0 | The queue still reaches 1 s. |
| that, and a loss keeps to the ration | 0 | 0 | A cut after one late heartbeat is reported late in 9 of 60 seeds, against 0 of 200 without the series. |
| the same, but slowed only while the machine is heard | not run | not run | That still happens in 2 of 100. |
| the ration, and repeats are never slowed | 0 | 0 | An all-to-all on slow machines takes 270 s or more, in place of 50, in two runs that also had another mechanism off. Two without that were stopped unfinished. |
| **the ration alone** | 0 | 0 | Nothing was found. The queue after the cut stays at about 0.4 s. |

Three earlier guesses had not mended the pause: rationing all questions after three late heartbeats, sending none then, and taking no word back.
The cut at 30% loss, which had failed three waiters, did not fail on the newer base even without this mend, so it is not traced. Its log shows the same burst, of 10,000 repeats a second.

### What cannot be had

A lag counts while the peer's mark has not passed our first question. One that begins later counts while it lasts, and is forgotten once the peer has kept up for 1.5 s. So a lag of up to 5 s in the middle of a cut no longer puts the error off.
Three cases stay late. In each, the waiter and the agent see the same for 10 s in two histories. P4 demands an error in the first, and forbids one in the second.

| | a cut, which must be reported | a live peer, which must not be given up |
|---|---|---|
| The peer is held up for 20 s, and others send to it. | The pair is cut. Only the others' packets lie in the socket. | Nothing is cut. Ours lie there too, or were dropped for want of room. |
| It reads each packet 6 s late. | Our packets to it are lost for good. | They are lost for 4.9 s. The first to get through is answered after 10.9 s. |
| It is held up for the first 6 s, and others send to it. | The pair is cut for good. | The pair is cut from 6 to 10.9 s. |

The library now reports the left column in time, below 170 sessions, by giving up the right one as well. For a lag of 2.5 to 4.5 s the second history also needs a run of lost packets. The series keeps 1.5 s for those, as it does after a pause.
When it does wait, the error comes 8.5 s and the lag after the last answer, although about 7.2 s and the lag might do.

This holds for what `sock_diag` tells, which is bytes and drops without senders. An agent that borrowed the socket with `pidfd_getfd`, and peeked, could tell the first two apart until the socket is full. It would also learn of strangers. [Receipts](#receipts) do that.

## The agent

The launcher's witness is the agent. Without a launcher the ranks' witness threads hold the role by a lease, so no process is started that could outlive the ranks, keep their descriptors or disturb a `wait`.
Five times a second it asks `sock_diag` for unread bytes and drops. If an endpoint has read nothing, its process has a runnable thread, and packets keep reaching its socket, the agent makes its mark in the roster.
It also joins the link at a port of its own, and offers heartbeats to that endpoint's latest peers. A blocked port gets no packets, and so no marks.

A rank that is stuck for good is waited for while it spins, like any that computes. If all its threads sleep, it counts as paused.

Sharing each rank's port, or borrowing its socket, would need no port of the agent's. Either keeps a dead rank's port bound while the agent is paused, so neither was built.

| | the first patch | with the agent |
|---|---|---|
| `allocating_rank_is_given_up`, real: 1 GiB filled under the lock beside 31 busy loops | not run | delivered after 19 s |
| the surviving night of 16 x 64 on four cores, two steps, real | 52 ranks lost touch, and it had not ended after 150 s | nobody was given up, in 58 s |
| the plain night of 3 x 192 on four cores, three steps, real | nobody was given up | the same, and with `--survive` |
| the plain night of 16 x 64 on four cores, two steps, real | not run | nobody was given up |

These are from the first two commits. Five staged cases with 1,500 seeds each, at 0, 1 and 10% loss, then failed three times. Two causes of alarms have been traced since.

- **A blocked port was reported late,** in 7 of 7,500 runs on the newer base. In the two that were logged, a neighbour's wake-up had reached the socket, and passed for a packet from outside. The agent now takes a held-up sleeper off the roster, so that it is sent none.
  The run in which a pause of the agent failed a lone rank has not recurred in 30,000 runs of those cases, and is not traced.
- **`LongPause.AWaitingMessageOfASenderThatWasPausedTooIsDelivered`** fails in the same way, with or without the series, if the shell that started it ends while its children are stopped. The kernel then signals the orphaned group. It passes if the shell stays.

`DetoursOff` had been loosened, because a link that was started for a silent peer made both ends ping a third machine. Such a link now only asks until there is a word, and the test is as it was.

The agent still cannot help over `tcp` or `direct`, with a thread that waits for a disk, or with a stranger's first contact with a rank that is alone on its machine. These fare as they do without it.

## The size

These are lines of whole files.

| files | 9eaccee6 | 4c556709 | with the series |
|---|---|---|---|
| `transport/liveness`, `awake_clock` | 642 | 645 | 632 |
| `keepalive`, `proof_of_life`, `reset_repeater`, `link_client`, `wire/heartbeat` | 711 | 731 | 694 |
| `machine_link`, `machine_state`, `link/roster`, `link/agent` | 804 | 828 | 958 |
| `pace`, `probe_pacer`, `queue_watch`, `read_lag`, `own_port` | 665 | 671 | 660 |
| `fabric/witness`, `exit_proofs`, `vacant_port` | 1,290 | 1,303 | 1,481 |
| `base/starvation`, or `runnable` | 136 | 136 | 90 |
| `path_search` | 518 | 518 | 521 |
| `job/membership`, `watchdog`, `failure_notices` | 4,077 | 4,256 | 4,256 |
| the bindings' four detectors | 795 | 771 | 771 |
| all | 9,638 | 9,859 | 10,063 |

The estimate that the rule would delete 400 lines was wrong: it deletes about 110, and the agent adds 300. Whole mechanisms were then switched off, one at a time. None was deleted.

| switched off | lines, about | what happened |
|---|---|---|
| the ports' leases | 260 | Five tests of `tests/link` fail. The kernel cannot show that a port's own packets get out, or that an idle one could be reached. |
| the wake-ups | 45 | Seven fail. The leases need the ranks awake, so their marks cost nothing more. |
| the patience of `ProbePacer` and `keepalive_wait`, together | 50 | The all-to-all of 128 ranks on slow machines takes 286 s in place of 51. |
| the lag of answers that are owed | 8 | The starved gather has about 500 failures, in 2 of 2 seeds. |
| deputies, and asking again after a session's answer | 30 | Only a test that depends on its seed fails, of 74. They are for stopped ports and detours, and the fault seeds were not run. |

By reading, the witness's sweeps prove exits and keep last words, which the agent does not do. The checks of starvation are gone already, and the agent needs what is left of them.
These tests run without an agent. One in every simulated host, which also sent all heartbeats, might replace the taking of turns, but not the leases, and so could hardly save 425 lines.

## What passes

The machine was busy throughout. The series was rebased once between the two columns, with conflicts in `pace` and `keepalive`.

| | on 355869ab | on ef067a77 |
|---|---|---|
| `hub-matrix`, seed 1: every kill and every outage of 4.9 s | 35 of 35 | the 4 that were run again |
| its hardest cases on seeds 2 to 5 | 8 of 8 | |
| the agent's five staged cases; `RationedKeepalives` on 40 seeds | 7,500 of 7,500; 480 of 480 | |
| fresh fault seeds of six families | | 10,800, with no violation |
| the tests of `sim`, `link`, `transport`, `reliable`, `paths`, `faults`, `fabric`, `wire`, `base` and `docs` | 1,442 of 1,453 were reached, and one failed | 431 that concern liveness, and one failed |
| `allocating_rank_is_given_up`, real | | delivered after 17 s |
| the surviving night on four cores, real: 16 x 64, two steps; 3 x 192, three steps | | nobody was given up, in one run each |

On the final base it was built, and the tests of `link` and `transport`, the agent's cases and `DetoursOff` were run.

Both failures are tests of open bugs that did not show them. `rare_seeds_give_up_live_peers/3000731071849` does not at 8c4beed2 either.
`dead_peers_starve_on_busy_core` showed its bug in 7 of 8 further runs, and the eighth was stopped after 100 s, so it stays open.
The three mends of behaviour each have a test that fails without them, and `DetoursOff` checks the fourth.

## What is left

- **Not run:** the rest of `hub-matrix`, `slow_root_is_given_up`, the sanitizers, nearly all tests of `job`, `chaos`, `conformance`, `messaging`, `providers` and the bindings, and the night of 32 x 64. Nobody but its authors has reviewed the series or its changes to tests.
- **The agent has not been tried with spare sockets,** although it sums all sockets of a port. Nor has it with the write-off of a dark machine whose ranks are all held up.
- **The lag of owed answers** lasts for as long as over 48 peers are owed one, even if each is served promptly. A cut of one pair at such a process is late, perhaps needlessly.
- **Local packets** other than wake-ups still pass for proof that a held-up port is not blocked.
- **Tests that lose force.** Drops no longer make a process behind, so `PairOfPortsAtHub`, `NarrowedHub` and the cases of `RationedKeepalives` that stage that by drops need a real lag.
  `long_cut_fails_peer_early` and seed 2000731058667 became ordinary tests, but may only have become other runs.
  `SpellsOfLoss.AddNothingToAnOutageIfTheLossIsKnown` passes on 1 of 20 seeds, with or without the series.
- **The known issues** about slow roots, hubs that meet thousands at once and late readers remain. [A cut that turns](bugs/cut_that_turns_passes_for_overload.md) has since been fixed without it.
- When the series is merged, rewrite the top of this page and its line in the index, and delete the patch.
