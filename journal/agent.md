# A reported lag, and an agent for each machine

**Neither is in the library yet.** The first fails `hub-matrix`, and the second makes liveness larger. Both are kept as patches on b23b3797:

| patch | applies to | what it does |
|---|---|---|
| [agent-1-lag](patches/agent-1-lag.patch) | b23b3797 | A machine reports each process's lag. The inferences of overload, the threshold of 170 sessions, the respite and the limits on starvation go. |
| [agent-2-agent](patches/agent-2-agent.patch) | the first | The agent makes the marks of a process that cannot. |
| [agent-3-queues](patches/agent-3-queues.patch) | the first | A partial mend for `hub-matrix`. |

Figures are simulated unless they say otherwise. Real runs had four cores of a busy AMD Zen 5 machine, and are single runs.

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

An early version had no violation in 18,600 fresh fault seeds of six families. The later mends were not swept. Crowded detours at 3 Mbit/s fail in 10 of 40 seeds, against 9.
Nearly the last version passed 80 tests of `faults/`, seven trials of `chaos/` and 109 tests of the simulator, and failed one seed of `rare_seeds_give_up_live_peers`, which fails without it too. The rest was not reached, nor was `slow_root_is_given_up`.
An earlier version failed `LongPause.AWaitingMessageOfASenderThatWasPausedTooIsDelivered` once, and then in 60 copies at one moment. The shell that had started them was ending just then, which may have hung up the stopped processes.

### What keeps it out

Six of 20 cases of `hub-matrix` fail, with one seed each. The old code passes the two that were compared. In the one case that was logged, the machine's word was 8.5 s old.

| waiters of 7,999 that fail, after 4.9 s | 200 µs, 1%, cut, queue of 4 MB | the same, pause, 64 MB | 50 µs, 30%, cut |
|---|---|---|---|
| before | 0 | not run | 0 |
| the first two patches | 15 | fails | 3 |
| the first and third: questions are rationed as an idle session's while heartbeats stand in a queue | 0 | 45 | 0 |
| no questions at all then, unless urgent | 14 | 72 | not run |
| no word is taken back while they stand in a queue | 15 | 34 | 3 |

So a queue before the machine, which no process sees as its lag, needs a rule of its own. The cause is not traced. Begin there, and run `hub-matrix` first: the tests of the simulator do not show this.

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
| five staged cases with 1,500 seeds each, at 0, 1 and 10% loss | | 3 runs failed, all at 10% |

In one of those three a pause of the agent failed a lone rank that was held up. In two a blocked port was reported late, once after 14 s, probably because local packets reached the socket.
The agent also cannot help over `tcp` or `direct`, a thread that waits for a disk, or a stranger's first contact with a rank that is alone on its machine. A cut of one pair at a held-up rank is reported only once that reads again.

## The size

These are lines of whole files.

| files | 9eaccee6 | b23b3797 | first patch | and the agent |
|---|---|---|---|---|
| `transport/liveness`, `awake_clock` | 642 | 644 | 619 | 619 |
| `keepalive`, `proof_of_life`, `reset_repeater`, `link_client`, `wire/heartbeat` | 711 | 716 | 678 | 679 |
| `machine_link`, `machine_state`, `link/roster`, `link/agent` | 804 | 828 | 834 | 953 |
| `pace`, `probe_pacer`, `queue_watch`, `read_lag`, `own_port` | 665 | 665 | 652 | 653 |
| `fabric/witness`, `exit_proofs`, `vacant_port` | 1,290 | 1,302 | 1,302 | 1,480 |
| `base/starvation`, or `runnable` | 136 | 136 | 90 | 90 |
| `path_search` | 518 | 518 | 521 | 521 |
| `job/membership`, `watchdog`, `failure_notices` | 4,077 | 4,238 | 4,238 | 4,238 |
| the bindings' four detectors | 795 | 772 | 772 | 772 |
| all | 9,638 | 9,819 | 9,706 | 10,005 |

The estimate that the rule would delete 400 lines was wrong: it deletes 113, and the agent adds 299. The patience of `ProbePacer` and the pace by `keepalive_wait` also infer overload, and deleting them was not tried.
