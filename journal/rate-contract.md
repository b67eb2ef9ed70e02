# A rate contract, liveness by the machine, and one deadline

Figures are simulated unless they say otherwise. `hub` stands for `sennit sim hub --round-trip-us 1000 --socket 8M`: 7,999 waiters, 8 to
a host. `gather` stands for `sennit sim incast --senders 7999 --size 4K --first-contact --per-host 8 --round-trip-us 1000 --queue 64M
--socket 8M`. "100 µs" is `--tunnel-us 100`, what a packet costs a host, in or out.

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

## Loss decides the number of tries

My first plan kept a burst of tries for the end of the deadline. That is half of the need. At 30% loss half of all tries fail, and the
cut may begin late, after a run of bad luck, so there must be about 25 tries in *any* 3.5 s. A thousand machines that do that send
9,000 packets a second, which a hub at 200 µs cannot bear, and no sender knows which kind of hub it has. So the machine measures how many
keepalives need a retry, and makes 6 to 28 tries accordingly.

That leaves a hole, which the fault runs with hubs show: a machine that has only just started, 30% loss, and outages that take up most
of the deadline. 5 of 60,000 such runs failed (seeds 1000204210, 1000213081, 1000253394, 1000258621, 1000259111), all at 30% loss. With 3
tries it was 6 of 27,000. Assuming heavy loss from the start would close it, and bring the collapse back.

**The hole is still open.** Later, the same 60,000 seeds gave 6 failures (run with the rejected change described at the end, and all six
replayed without it): 1000213081, 1000241032, 1000242694, 1000247178, 1000258621 and 1000259111. Each has a link that loses 30%. Five
traces were read:

| seed | what happened |
|---|---|
| 1000258621, 1000242694 | Every try for 3.5 s or more was lost, at about two a second, and then one outage used up the rest. |
| 1000259111 | Both sides' hellos, two a second, were lost in the 2 s between two outages. No session had opened. |
| 1000213081 | Data flowed one way, and small ACKs the other, for 2 s between two outages. Neither is a proof, and few packets were padded. |
| 1000241032 | Small packets got through between two outages, and the padded tries stopped for 0.9 s of that lull. |

What is missing is that **a silence does not learn from itself**. Loss is sampled only when a keepalive is answered, so the silence in
which heavy loss first shows is tried at the rate for none. Yet in all five the peer was heard from meanwhile. A prompt small answer, or
a repeated hello, says that the peer is there and that packets are being lost. That was not built: an overloaded hub is heard from too,
and more tries there are the collapse again, so it needs all of `bench/hub-matrix` behind it.

## What went wrong on the way

| what | seen as | cure |
|---|---|---|
| A process that had never probed had "waited for hours" | 2.4 repeated hellos a sender; `hub` at 200 µs collapsed before any fault | Its wait counts from its first unanswered packet: 0.4 |
| I deleted the queue of hellos | the root dropped its answers when its socket was full | A plain queue, for every size of job |
| Retries drew answers, whose lag drew retries | `gather` at 100 µs and 1% loss delivered 623 of 7,999 | No retries while answers are coming late |
| That allowance, after a pause | at 30% loss, 3 to 5 machines of 1,000 ran out of tries | It shrinks with the measured loss |
| All 8 processes had saved up a retry | bursts of 8 at each lost keepalive | Their waits count from the machine's last proof |
| Announcing a grant took back its slack | every 4 KB message needed a second grant for its last 108 bytes | It is kept. The first version had this too |

I also blamed a small congestion window for the 21 s that `gather` took at 100 µs. A census of packets showed that the hub was saturated.

**The first-contact gather misses its aim** of 7 packets at the hub for each sender. Seven is now the floor: a hello, a confirmation, a
request, three of data and the last ACK. Putting the request in the confirmation's datagram would save one, and was not built. All 7,999
are delivered in every case:

| packets at the hub for each sender, and seconds | no loss | 1% loss |
|---|---|---|
| 50 µs | 7.8, 5.0 | 8.8, 6.4 |
| 100 µs | 11.6, 15.2 | 14.1, 20.2 |
| 100 µs, when a machine made 3 tries and not 6 | 9.4, 12.3 | 11.0, 16.0 |

I chose the tries over the packets. At 200 µs the gather's own packets queue for longer than the deadline, and it fails.

On real machines a busy phase left 200 ms in every timer, and all ranks then idled while one waited. While packets are being lost, timers
now allow 20 ms at most. Keepalives at 0.6 s had also multiplied there (36,000 to 237,000 in 14 steps of 2,000 ranks), so they stretch to
1.4 s where answers lag, and full-size data in both directions stands in for them.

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

`bench/gather`, on one idle machine of 32 cores, 8 ranks to a host, 1% loss:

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
recurs, `SENNIT_LOG=info bench/gather 2000` names who gave up whom.
