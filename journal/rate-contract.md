# A rate contract, liveness by the machine, and one deadline

Figures are simulated unless they say otherwise. `hub` stands for `sennit sim hub --round-trip-us 1000 --socket 8M`: 7,999 waiters, 8 to
a host. `incast` stands for `sennit sim incast --senders 7999 --size 4K --per-host 8 --round-trip-us 1000 --queue 64M --socket 8M`.
"100 µs" is `--tunnel-us 100`, what a packet costs a host, in or out.

## The problem

Every process probed for itself, and faster the longer it heard nothing. 7,999 idle waiters cost a hub 15,000 packets a second, and at
50 µs a pause of half a second failed them all. [Eight rounds of rules](gathers.md) for jobs of over 1,024 peers had moved that cliff. They
are gone: the flags for crowds and busy peers, three kinds of overload, four rates of back-off, and the record of past silences.

## Only time that we were awake

The old rule took any late timer for a pause, and gave 1.4 s of grace after it. So an overloaded process never reported anything, and
two pauses of 4.5 s in turn added up. Now lateness counts from the last run of the timers, and all of it beyond a quarter of a second is
taken off every deadline. The stricter checker at once found a sibling (seeds 1544, 2683, 4204): after two overlapping pauses a
confirmation was too old to open its session, and the answer to it reset the other side. It is now simply sent afresh.

The new checks of `sennit chaos` both fire on the first version, through its plug-in: `--script 0:pause:6:4.6 1:pause:10.5:4.6` and
`--late-start 14 --script 1:kill:2:14`. The simulator's fire on the mutations `counts_own_pauses` and `unwatched_senders`.

## What the receiver advertises

| option | why not, or why |
|---|---|
| 4N/C, with the capacity C measured | An idle hub cannot see its own C. Packet spacing gives it in the simulator, and gives a microsecond on a real host with 50 ranks to a core. Not built. |
| Raise the gap when overloaded | The gap matters during a pause or cut, when nothing can be advertised. It has to be known beforehand. Not built. |
| The gap as a floor under every probe | At 1% loss, 3 of 8,000 ranks lose two tails in a row in every step, and would wait seconds. By arithmetic; not built. |
| **2.5 ms for each peer met, as the ceiling of the back-off** | No measurement, and first probes stay fast. The burst before the ceiling is bounded because the back-off steepens with the gap. |

Counting only recent peers would give the night's ordinary ranks shorter gaps, but a root that is paused just before a gather would then
have advertised too little.

## Taking turns without roles

A keepalive is due when *own wait / gap + machine's wait / 1.4 s* reaches 1. That needs no count of local waiters and no threshold: with
26 peers the first term rules, with 8,000 and 8 to a machine a machine asks every 0.9 s, and whoever has waited longest goes first.
Undisturbed, `hub` costs 2,150 packets a second.

The shared memory had to leave nothing behind and need no live process to hand it over. A file in `/dev/shm` outlives SIGKILL, and a
descriptor must be passed by somebody who may be paused. A System V segment that is already marked for removal does neither.

Watching the senders of unexpected messages made the hub of a gather probe all 8,000: `hub --sending` cost 17,500 packets a second. With
the roll call in the padding of answers, it costs 3,800. At 200 µs that is still too much while 500 new senders a second arrive.

## Enough tries under loss, and few under overload

At 30% loss half of all tries fail, and two outages may leave a lull of only 2 s. A thousand machines that try 25 times in such a lull
send more than a hub at 200 µs can bear, and no sender knows which kind of hub it has.

| design | live peers given up in fault runs with hubs |
|---|---|
| 3 to 14 tries in 2 s, by a moving average of the machine's lost keepalives (029b97a) | about 1 in 6,000 |
| 4 tries, or 8 after any sign of loss; a retry is flagged, and answered with three copies | 2 in 100,000, before the last two cures below |

The average learnt too slowly: the silence in which heavy loss first showed was tried at the pace for none. The copies move the effort to
the hub, which alone knows how many are asking, and which spends at most 200 packets a second on them. They raise the chance of a try from
0.49 to 0.68. Sweeps of the seeds with 30% loss and a long outage then found these ways in which a process was kept from its tries:

| what took its turn | cure |
|---|---|
| A neighbour's small probes during bulk, whose answers prove nothing to others | Only a padded probe takes the machine's turn. |
| At a hub, the probes for a dead process of the same machine | A peer that the roll call leaves out takes no turn from it. |
| Its own flood of small ACKs, among which the few padded probes were dropped | Once the proof is overdue, every ACK of data is one. |
| One answer that an outage had held up, which looked like overload | It takes a run of late answers. |
| Nothing, but at first contact no loss has been seen yet | It is presumed after half of the deadline. |
| At a hub, a paused process that no roll call had yet left out | The one that was asked last gives way, and a last resort takes no turn. |

They also showed that a small answer to a neighbour's hello vouched for an attempt at a session, so that a black hole took 11 s to report.

**One cause is still open,** and is not in liveness (seed 1004055969 at the time; also three of the combined survival seeds). With packets of 512 bytes, 200 µs a packet and a queue of 128 KB,
one session's retransmissions, which no window limits, filled its own host's tunnel for 8 s, and nearly all that came in was dropped.

**Heartbeats that flow outwards were not built.** This was decided by arithmetic. A heartbeat proves only one direction, so each machine must
still answer it, and a waiter's proof then takes three packets where it now takes two. The hub must still learn which senders are alive, so the roll call
stays. And a waiter whose first packet is lost must still repeat it by itself, so the contract stays too. What a heartbeat could say, that the hub
is behind, a late answer says already. A tree would lift the limit of two packets a second for each machine, and is the next thing to try.

## An overloaded hub is not dead

`sennit sim gather --real-machines --per-host 32 --tunnel-us 15 --send-us 500 --core-wait-ms 200 --size 100` has a hub that can send 2,000
times a second. With the contract of 029b97a it was given up after 8.5 s. Real traces had shown the same: a rank with a thirty-second of a core fell 3 s behind, its waiters
probed ever more, and they gave it up while it was answering. Each of these moved the failure later, and with all of them there is none:

- A late answer stops repeats to that peer for a while, whether or not it is a hub. Time that is still unread in our own socket does not count.
- The answer to a retry goes before thousands of others. Giving that priority to every padded probe was worse: it spent the hub's sends on machines that needed none.
- Hellos were answered as they were read, so reading fell 5 s behind. Their answers now wait for a turn of sending.
- A repeated confirmation took the machine's turn, and its answer proved nothing. It now brings a padded probe.
- While answers are late, a machine has one repeat on its way, and not four a second.
- With 2,000 ranks and 1,000 sends a second, the hub needed more than two gaps to get round to everybody. While it is that late, it gets eight.

With `--size 64K --steps 2`, 8,000 ranks now finish in 281 s on 250 such machines, and in 81 s on 1,000 with `--tunnel-us 20 --send-us 150 --core-wait-ms 50`. The starved hub still spends
about half of its sends on liveness, most of that on the proofs that each port needs for itself. Between real processes, `plugin-gather --yield --steps 8` finished with 1,000 ranks,
125 to a core, in 3.8 s a step; the old library was not run beside it.

## What a gather waited for

On real machines it took a millisecond a sender while the root was 30% idle. The simulator showed two waits.

**The window.** Where a tunnel carries the packets, every one seems to have met a queue, so the window stayed near its first 64 KB. That is 15 senders
at a time, each of which must first get its core. Now a queue that is short beside the time that answers take does not slow its growth. `sennit sim incast --real-machines
--senders 2000 --size 16K --core-wait-ms 200 --per-host 32 --tunnel-us 10` took 36.1 s, and takes 3.8. I had once blamed the window for `incast` at 100 µs, wrongly, and so did not look again.

**Stragglers.** A request that the root's socket dropped was repeated after 20, 80, 320 and 1,280 ms, and its neighbours' timers looked only every 0.5 s
whether that had been answered. The waits now stop at 0.27 s, and the timers look every 50 ms. In a deep queue that drops nothing, this costs half a packet for each sender.

| `incast` at 100 µs: packets for each sender into the hub, out of it, and seconds | sessions open | first contact |
|---|---|---|
| 029b97a | 6.2, not counted, 8.0; 732 failures while the sessions opened | 11.7, not counted, 15.2 |
| now, with [the first packet carrying the request](first-contact.md) | 6.3, 3.6, 7.9 | 7.0, 3.8, 8.6 |

**That misses the aim of 5 and 6.** The floor is five in (a request, three of data, the ACK of the delivery ACK) and three out (the ACK of the request, the grant, the delivery ACK). Once
grants flow the hub is at that floor, since probes and their answers ride on the data. The rest is probes during the two seconds for which the requests
queue. Three ways below the floor were considered and not built:

| | saves | why not |
|---|---|---|
| Data in the request | 1 in | A shallow queue would drop nearly all of 12 MB, and the retransmissions would have no grants. |
| No ACK of a queued request | 1 out | The sender cannot tell a queued request from a lost one, and its probe costs two. |
| No ACK of the delivery ACK | 1 in | The hub must keep an unacknowledged record for each idle peer. And that ACK carries the roll call, so keepalives would take back half of the gain. |

## Mechanisms that went, and the count of constants

The loss estimate, the rules `lagging` and `overtaken`, the steady grant timer, and proof by full-size data in both directions are gone. So is the rule that a receiver which is behind [answers less often](packing.md).
Between real processes at 8 x 3 (7 rounds of 50 steps), the night took 1.42 s without it and 1.47 with it on `lossy`, and 2.96 against 2.99 on `shallow`.

```
git grep -hE 'constexpr .*\bk[A-Z]\w*( =|\{)' COMMIT -- src/transport src/reliable | wc -l
```

counts the lines that name a constant in reliability and liveness: 136 at 029b97a, and 123 with all that has changed since. The aim was 90. The count includes a few dozen sizes of fields and pools, and leaves out
fractions of the deadline that are written in place.

## What went wrong on the way

| what | seen as | cure |
|---|---|---|
| A process that had never probed had "waited for hours" | 2.4 repeated hellos a sender; `hub` at 200 µs collapsed before any fault | Its wait counts from its first unanswered packet: 0.4 |
| I deleted the queue of hellos | the root dropped its answers when its socket was full | A plain queue, for every size of job |
| Retries drew answers, whose lag drew retries | `incast` at 100 µs and 1% loss delivered 623 of 7,999 | No retries while answers are coming late |
| Announcing a grant took back its slack | every 4 KB message needed a second grant for its last 108 bytes | It is kept. The first version had this too |

On real machines a busy phase left 200 ms in every timer, and all ranks then idled while one waited. While packets are being lost, timers
now allow 20 ms at most. Keepalives at 0.6 s had also multiplied there (36,000 to 237,000 in 14 steps of 2,000 ranks), so they stretch to
1.4 s where answers lag.

**One port alone.** A neighbour's proof says nothing of our own port, so it counts for at most two gaps. Keeping 10 s for such a fault
would take a proof for each process every 2.5 s, which for 8,000 is 6,400 packets a second. An independent check measured 12.9 s at a
hub of 1,920.

## One deadline

Stuck data had a deadline of its own, and four rules about which earlier silence counted towards it ([lives.md](lives.md)). All of them
patched one flaw: a small answer proved life on a path that could carry no data. Now, in doubt, only a padded exchange does. The second
deadline, the record of silences, the age in hellos and the dropping of stragglers all went, and the late incarnation and the peer that
wakes for less than a round trip fail in time with no rule of their own. Data no longer has to get through in the lull between two cuts:
one probe does.

## Between real processes

`bench/run gather`, on one idle machine of 32 cores, 8 ranks to a host, 1% loss:

| ranks | library | finished | median step | slowest step |
|---|---|---|---|---|
| 512 | 7468aac | 2 of 2 | 0.37 to 0.41 s | 0.40 to 0.53 s |
| 1,000 | 7468aac | 5 of 5 | 1.2 to 1.6 s | 1.3 to 3.3 s, always the first |
| 2,000 | 9b10f28 | 1 of 1 | 4.2 s | 7.1 s, the first |
| 2,000 | 7468aac | **0 of 1** | | |
| 2,000 | b84f33c | 3 of 3 | 3.9 to 6.1 s | 5.8 to 11.2 s |
| 2,000 | b84f33c, with slower keepalives | 3 of 3 | 4.3 to 7.2 s | 6.2 to 11.5 s |

**One run failed, and its cause has not been found.** Several ranks got `FI_ECONNRESET`, so some peer had given them up. My guess was
rank 0, which has a sixtieth of a core there: between the first two commits retries were doubled, and its own keepalives to 2,000 senders
are not slowed by lag as theirs to it are.

The last two rows tested that, alternately, with 3 steps a run and a trace of every peer given up. The change made a process space its
keepalives by a further 256th of the lag for each peer watched, and allowed for lag before it asked a peer that a roll call had left
out. Nobody was given up on either side, and the change was no faster and sent no less (2.9 to 7.8 million packets, against 2.9 to 4.2).
So it was not kept. Six short runs neither confirm the guess nor show that the fault has gone. Two changes to the choice of paths came
in between (d580359 and e2f1d1b), and false detours under overload are another suspect. The spread in packets is unexplained too. If it
recurs, `SENNIT_LOG=info bench/run gather 2000` names who gave up whom.
