# What real machines showed

The machines were virtual, with one core and 4 GB each, 8 ranks on each, a round trip of 1.1 ms and an MTU of 1500.
Traffic went through a tunnel process that shares the core. Their speed drifted by a quarter within minutes, so only
figures taken one after another compare. [first-version.md](first-version.md#real-machines) has the
results and the commands.

## The first job never joined

Each machine had two networks, and the default route led to the one on which they could not reach each other. A job now
takes the interface by which the kernel would reach the rendezvous (`22cd07c`). The benchmarks that open endpoints of
their own then failed the same way (`fca9452`). netlab's hosts have one interface, so nothing had shown it. The test
adds a second; the simulator has no interfaces.

## 117,000 probes, and not one loss

The first slice on 8 machines sent 2.07 million packets, of which 117,000 were probes and as many their answers. A rank
answers within a millisecond or after a hundred, as it gets the core. The round trip leaves that time out on purpose.
Trials by hand, as the median step of 20, one run each, every column adding to the one before:

| as it was | timers wait 100 ms more | no spinning | links kept 2 s | acknowledgements wait 30 ms | first budget 2 MB |
|---|---|---|---|---|---|
| 228 ms | 186 | 173 | 165 | 151 | 145 |

No spinning alone gave 277 ms. I had guessed that spinning was the main cost, since it leads the profile. But it fills
time in which a machine waits for the slowest, which is rank 0's. It doubles `cpu_s` and costs about 5% of the step, so
it stays.

`Lag` (`772739e`) follows a high percentile of the time to an answer. Beyond 5 ms, timers wait that much longer, and
links are kept for eight times as long, so that a standing grant lasts to the next step. Below 5 ms it does nothing.
Probes fell to 5,000, grants from 50,000 to 24,000, and the median step from 229-232 ms to 181-189. Later
acknowledgements were not kept: on top of `Lag` they saved 1.3% of the packets.

On netlab it changes nothing that can be measured. 200 steps on `lossy`, 4x2, 12 interleaved runs on a loaded machine,
took 0.392 s (0.353-0.479) with it and 0.411 (0.356-0.457) without. An earlier look of 3 runs had it slower there (0.61
against 0.41), and level on `clean` and `shallow`.

Under 1% loss a late probe costs time too. With one answer in 2, 5 and 17 allowed to be late, steps took 296, 277 and
341 ms. It is one in 5.

In the simulator, `sennit sim night --ranks 64 --steps 30 --core-wait-ms 40 --round-trip-us 1000 --queue 4M` has 0.67%
of probes without `Lag` and 0.08% with it. Its time is the same, as simulated packets cost no shared core. By then
timers also allowed for the mean time that a peer holds an answer ([tail-loss.md](tail-loss.md)); the two were not
measured apart on real machines.

## Every loss looked like a full queue

Delays vary so much there that nearly every packet seemed to have met a queue. So 1% of random loss cut budgets 566
times in 23 steps. Ignoring delays below a quarter of the lag left 49 cuts and a quarter of the grants; the time stayed
within the noise. At first the same test also let budgets grow quickly. That was wrong: without any loss of the
network's, rank 0's socket then dropped 3,300-4,600 packets in a slice, which took 13.3-14.6 s. Now only the overflow
detector ignores those delays, up to half of the lag (`ee7c366`).

## Paths that do not open

With more than 256 machines in the cluster, tunnels open on demand. The simulator's `--path-setup-ms` holds first
packets: 4 s each way fails nothing, and 5 s each way passes the deadline, as it must.

In a cluster of 378, all six jobs on 248-250 machines with default settings failed with `peer_unreachable`. I suspected
the handshake. But a plain TCP connection between the same two machines got no answer either. Trying all pairs showed 3
of 248 machines each unable to reach 13 to 40 others, and a minute later it was other machines. The library did what P4
demands, so nothing was changed. With `SENNIT_PEER_TIMEOUT=120s` and eight suspects left out, 242 machines finished with
`wrong` 0: the median step was 457 ms, and the slowest 27 s. Another such run was stopped after 110 s without having
finished 10 steps.

I blamed the tunnels that open on demand, and that was wrong. In a later cluster of 64, whose tunnels open in advance, two
machines were out of reach of most others for over five minutes. At 256, a plain UDP ping between all pairs found 165
broken, and leaving out 9 machines removed them all. The other 247 then ran the night with default settings. Twenty
minutes after the last machines were added, every path worked. **Survey the paths before blaming the library**, and before paying
for a large run.

## The climb to 1,000

Three requests for 250 machines at once found none. Adding them to a running cluster worked, at about 20 a minute, so the
last 744 took 40 minutes, and half of the machine time that we had, before anything ran. That left 11 minutes for the
runs. I started that growth while the night of 8,000 was still failing on 247
([rate-contract.md](rate-contract.md#on-real-machines-the-root-drowned-all-the-same)), to mend it in the simulator meanwhile. **That was
the wrong order.** The same money would have bought two hours on 256 machines, where the mend could have been tried.

On the 1,000, joining took a second. Then every machine pinged every other within 20 s, to find the broken paths and to
keep the rest open. After more than a minute, 142,226 of the 499,500 pairs had been silent for over 7 s, some machines from
nearly all others. The night opens paths faster than that, so it was not started. When the pings stopped, paths worked
again, and what needs few of them ran: the incast, the hubs and the faults. To save time the first two shared the machines,
which may be what cost the incast its 80%; 999 tunnels into one core may be too, since the cost of a packet there grows with their number.

The hubs were given up, as the simulator had said that they would be (`sim peers`, from 40 µs a packet). Their spokes are
idle and have seen no slow answer, so they probe as for a cut.

Three mistakes of mine lost data. Machine 0's files outgrew what could be collected, and with them went the reports of a night
on 250 and one on 64, both of which every other machine finished. The workers were told twice to end, which killed the
making of digests on 27 machines. And I did not measure the clocks, on which the check of the faults depends.

## Faults

In the first run on 64 machines the destroyed one's replacement came up after the others had closed, with a newer build.
Its one-second lives were left out of the check, and a second run was made to see a replacement under load.

## The rival's memory

`tcp;ofi_rxm` with the 128 KB buffers that suit it on netlab ran out of memory with 8 ranks in 4 GB. It ran with its
default of 16 KB, at 118 MB a rank.

## The second version: 8,000 ranks on 64 machines

From here on the machines have 4 cores and 125 ranks each, unless said otherwise. That is the cheap way to 8,000
processes. Traffic still goes through a tunnel process on the same cores. [docs/real-machines.md](../docs/real-machines.md)
has the tables and commands. The raw results are [the runs](results/real-machines/runs.json),
[the chaos report](results/real-machines/chaos.txt) and [the failed surviving night](results/real-machines/surviving-night.txt).
Of the trials before `4224a3f`, only the figures below were kept.

### What sets the step

The first version took a median of 1.74 s over 21 steps. It retransmitted 3.2%, moved 49 MB/s a machine, and left the
machines 32% idle. Plain UDP (`udp-mesh`, in `bench/limits`) carried about 215 MB/s a machine there, and 150 on the slowest.

The drops are not the network's. They are in the senders' own device queue of 2,000 packets, which 125 processes fill at the
start of a step. A step had two parts. For 0.6-1.0 s the bulk moved and the processors were the limit, with a flat profile:
wake-ups, context switches, polling, and 19% for the tunnel process. Then for 0.3-1.3 s all machines were idle, waiting for
one rank's backed-off timer.

These trials were on 16 machines, with 7 steps and one run each:

| | wall, s | median step, ms | p99 step, ms | retransmitted |
|---|---|---|---|---|
| as it was | 9.05 | 1,182 | 2,302 | 3.4% |
| no spinning | 8.75 | 986 | 2,099 | 3.2% |
| one yield | 8.16 | 993 | 1,730 | |
| no spinning, and the timers' allowance capped at 20 ms | 7.49 | 918 | 1,788 | 2.6% |
| no spinning, and the window capped at 32 KB | 7.29 | 1,030 | 1,095 | 0.06% |
| a window of at least 300 packets | 8.3 | 1,158 | 1,537 | 4.4% |

The capped window removes the drops and the tail, at four times the grants. But a cap that fits one site is a fitted
constant, so it was not kept. What is missing is a limit that the senders of a machine share. It is not built.

### Two new mechanisms that real machines proved wrong

The first rate contract sent 7 times the keepalives there. The first paths layer took slow answers for broken paths: it took
159,000 detours and sent 40% more packets. Both were mended after those runs.

On 250 machines of one core, at `182395c`, 8,000 ranks ran 12 steps. With detours off the job finished with the default
deadline, which the first version never did. It took 44 s, with a median step of 2.4 s, a first gather of 13.4 s, 0.08%
retransmitted and at most 24.9 MB of library memory. With detours on, a live rank was given up in the first step.

On the 64, at `4224a3f`, 12 steps took 18.4 s, with 4.7% retransmitted and still 4,602 needless detours. The gather of 8,000
finished, at 19.2 s a step.

### The results at `905e65a`

| | aim | found |
|---|---|---|
| 1% of the night | three of three, no live peer given up | **met**: 74.3, 71.8 and 73.9 s; the first version took 80 s on other such machines |
| its retransmissions | under 0.5% | **missed**: 2.8-2.9% |
| its rate | 80% of plain UDP | **missed**: 57-59 MB/s a machine, which is 27% of the 215 measured earlier |
| its library memory | 32 MiB in any process, on 250 machines | **above that here**: 50-51 MB at most, and 13.8 MB on average |
| the busy-polling gather | three of three | **met**: 23.0, 29.6 and 30.6 s a step |
| 512 ranks against tuned `tcp;ofi_rxm` | | 3.4 and 3.5 s against 8.3 and 7.7; with 1% loss, 5.3 against 64.5 |
| `sennit chaos`, clocks measured, no record lost | clean | **met**: 17 faults and 32 million operations |
| the surviving night | `wrong` 0 through four faults | **failed**, see below |
| 250 machines of one core | three of three | **not run** |
| 1,000 machines | one attempt | **not run** |

The devices dropped 4.7-4.9 million packets in each night, against 7.2-7.5 million retransmissions, and 2.8-2.9 million
packets arrived twice. Each night still took 831 to 1,761 detours, with no path known to be broken. The peak of memory was
28.6 MB after 12 steps at `4224a3f` and 50 MB after 50 here; why it grows was not looked into. The gather was slower in each
run than in the one before, and that is unexplained too. The rival ran with BBR only; cubic was not tried this time.

The request for 250 machines found none after ten minutes, and no time was left for another. So **the default settings, with
detours on, have not been seen to pass on 250 machines**; their only run there is the failure above, from before the mend.
Growing to 1,000 took 40 minutes last time, and was not attempted.

### The surviving night hung

One rank was killed after 12 s, and rank 0 reported a recovery of 10.1 s. A pause of one machine for 3 s showed in no log.
Another machine was then cut off for 12 s. Its 125 ranks learnt that they were written off 12 s after the cut had healed, and
were started again. A third was destroyed 33 s after the cut began, and its replacement started 47 s later.

The second recovery never ended. The job was stopped 150 s after the cut began, and 70 s after the last replacements had
started. All that time the replacements said that they were waiting to be taken in. It was no deadlock: their machines and
rank 0's were busy, with the monitors' `Suspicions::counter` and `View::position_of` at or near the top of the library's
profile, while most other machines did little. The run was not repeated, so no later change to recovery has been tried on real machines.

## The third version

[docs/real-machines.md](../docs/real-machines.md) has the tables. The runs on 4 and on 250 machines are of `9f8767a`, and those on 320 of `0f0d74b`.
All machines had one core. These are the runs that led up to them, the worse ones included.

| commit | machines x ranks | what happened |
|---|---|---|
| `029b97a` | 250 x 8 | 12 steps took 15.2 to 15.6 s. The same code had taken 9.7 s on other machines, so only runs that take turns can be compared. |
| `029b97a` | 250 x 32 | It failed three times of three, and later once of three, by giving up a live rank. [explaining.md](explaining.md) has the cause. |
| the tree of machines alone | 64 x 8, 64 x 32 | The night went on 0.46 and 2.5 s after a machine's ranks were killed, and 9.1 to 9.6 s after one fell silent. |
| `d0d0117` | 250 x 8 | 9.7 and 10.2 s. |
| `d0d0117` | 250 x 32 | 32.8 s. The slowest step was 3.4 times the median. A killed machine cost 8.0 s, and a silent one 13.4 s. |
| `9f8767a` | 250 x 32 | 27.1 to 28.2 s. The slowest step was 2.50, 2.53 and 2.54 times the median, where the aim was 2.5. |
| `0f0d74b` | 320 x 25 | The slowest of 50 steps was 5.5 times the median. Why the gather is slower where tunnels open on demand was not looked into. |

The window's reaction to deep queues and the back-off of probes changed after those runs. On 63 machines `2a9030f` then took turns with `0f0d74b`. With 32 ranks it took 19.4, 19.8 and
19.0 s against 22.0, 19.9 and 20.6, and with 8 ranks 5.8 and 5.6 s against 5.5 and 6.9. There a killed machine cost its 2,016 ranks 5.6 s and a silent one 13.9 s, and `plugin-gather` gave nobody up.

**What is left of the gather** is the core of rank 0's machine, which it shares with the tunnel and 31 other ranks. Sockets still overflowed
about 1,800 times in a run with 32 ranks, against 30,000 before. Only fewer packets for each sender can shorten it.

**The first of the three pairs with 8 ranks gained only 1.27,** and the others 2.02 and 1.85. It was the first job on new machines.

**A paused or cut-off machine costs 4 s more than its absence.** Its ranks must come back to learn that they are written off, exit and be started again.
A spare that is started beside it avoids that.

**The surviving night on 320 machines took 132 detours.** The slice without faults took none.

### The run for the release

It is of `e6f6c135`, on 320 machines, and was made once. One script on every machine ran three slices, a surviving night and a chaos run in a row, after two rehearsals on four machines.
Nothing failed and no machine was left out. A few mends came afterwards. All but one concern `flush`, counters, forks and custom reductions that throw.

| | `0f0d74b` | `e6f6c135` |
|---|---|---|
| the slice, s | 106 | 119, 107, 96 |
| its median step, s | 1.46 | 2.02, 1.87, 1.69 |
| its slowest step, s | 8.1 | 5.8, 5.9, 4.7 |
| retransmissions, of 260 million packets | 8,067 | 20,938, 17,030, 15,756 |
| cost of a crash, a pause, a partition, rank 0's machine and a replaced machine, s | 5.2, 18.8, 16.8, 11.7, 62.8 | 7.3, 17.2, 17.4, 8.4, 62.1 |
| path trials and detours in the surviving night | 60,228 and 132 | 153,725 and none |

The two columns are of different machines, so neither the longer median step nor the shorter gather can be put down to the code. On four machines the two rehearsals, of `162a2fe` and `cde8f585`,
took 32.7 to 34.1 s and 30.0 to 31.4 s for a slice, again on different machines. The crash came 4.8 s into a step, which is most of its cost. The further trials are probably those of [the hurried search](paths.md).

**Rank 0's machine exited 19, 12 and 10 s after the median one,** in the three slices. The others were within about 3 s of each other. In earlier runs on 250 machines the last was up to 9 s late, and was not
always rank 0's. It looks like endpoints that linger for their whole 10 s, one after the other, but it was not looked into.

**The one later change to the protocol** lets real losses lower the reordering window. So `1028e231` ran on 32 machines with 25 ranks each. Two slices took 52.9 and 52.2 s. Then every machine lost 1% of its
packets and held 1% back for 10 ms. The slice took 97.2 s, and half of its 418,000 retransmissions were needless; the code before the change was not run under those conditions. A surviving night under them went through a crash,
a pause, a partition and the loss of rank 0's machine, which cost 4.1, 15.7, 16.0 and 5.1 s. Every night had `wrong` 0.

## The fifth version

**The question, written before any machine was borrowed.** The machine link, the pacer and bundles have only run where all hosts share a few cores, one clock and one disk. There a host cannot be slow
by itself, and a power cut is one file system's. Do they hold when 64 ranks share each machine's own cores, clock and adapter? That needs nights with bundles on and off and over `tcp;ofi_rxm`, a killed rank,
a silent machine, the slow gather, a power cut under a durable checkpoint, and `sennit top` among more than 1,000 ranks. The smallest cluster for it has 24 machines and one spare. They have four cores, since
64 ranks of the rival need 8 GB and the tunnel takes a core.

**The second question,** written once those had passed: does a night of 16,000 ranks on 250 machines, and the slow gather, finish with nobody given up, and survive the loss of 5% of the machines at once?
One machine cannot hold so many processes, and the simulator charges nothing for a shared core. Each machine has one core, which is the least that there is.

[docs/real-machines.md](../docs/real-machines.md) has the tables for 24 machines. The nights, the killed ranks, the first gather and the first silent machine on 24 machines are of `b2950f31` with the first commit of bundles.
All else is of `52abc984`, which has lanes, with bundles as they were before they stopped during bulk, and with the mend of `sennit top`. The manual's runs on 250 machines are [later ones](#the-fifth-version-again), of `c9c7e4ac`.

### The first question: they hold

Nobody was given up wrongly on 24 machines, and no byte was wrong.

- **Bundles neither help nor harm the night** within this noise: 15.3 s on average with them and 16.0 without. They carried 1.4% of its packets.
- **The pacer does not end the drops in a sender's own device.** 1.3 to 1.8% of packets were sent again, where 0.2 had 2.8% with 125 ranks on other such machines. No socket overflowed in the run that was looked at, but the device dropped packets.
  With one core the rate is too low for that, and 0.04% were.
- **The step with a killed rank** was at most 3.7, 2.4 and 1.5 median steps, where the aim is five.
- **A silent machine misses the aim of 9 s.** From the cut until the night went on took 10.8, 10.3 and 10.0 s. Agreeing took 2.6 s in the first and 1.3 in the others.
- **The slow gather is level with `tcp;ofi_rxm`** once the root's machine has four cores of its own.
- **`sennit top` named nobody,** three times of three. [top.md](top.md#on-real-machines) has the cause and the mend.
- **An all-to-all among all 1,536** took 10 s a step with bundles, sent 5% of its packets again, and bundled under 1%. The run without them had not ended after the 50 s that I gave it, and the one with them had not exited, so they were not compared.

### The second question: the plain night does, and the surviving one does not

The plain night of 16,000 ranks finished at the first attempt, in 81 s with a median step of 5.6 s, and was run once. Rank 0's sockets overflowed 20,509 times, and all others' 5 times. The surviving night failed in three ways in three attempts.

1. **Needless recoveries.** It recovered from both losses of 13 machines, and only their ranks were written off. But 13.5 to 13.8 s after each, the epoch ended again with nobody lost, and after two minutes the night was still going on from step 0.
   No monitor suspected anybody, so an operation of the night itself had failed. The second time, three machines said that one restarted rank had never answered. The first time, no log said anything.
2. **With no fault and `SENNIT_LOG=info`,** about 24 monitors of one machine were suspected just after joining, and two peers gave one up. After that recovery, six steps had not ended in the 40 s that were left.
3. **The same again never joined.** The first machine had 100 to 300 runnable threads and lost a quarter of its core to other guests. Its sockets dropped about 2.6 million packets, and ranks gave the bootstrap server up, even those beside it.
   On three other machines the contact point's thread took 33 to 47% of the core meanwhile: each waiting rank inquires there ten times a second, and it spins in between.

The cause is not proven. All three look like processes that wait seconds for the one core, which `survive` loads further. With 32 ranks on each of the same machines the night went through both faults with no needless recovery, at costs of 12.4 and 29.3 s.
Its median step there was 3.6 s, where 0.3's plain night had 1.9 on other machines; the versions did not take turns. Machines with more cores were not tried at this size, and neither were 1,000 machines.

**The slow gather of 16,000 finished** in 285 s, in one run of one step, and gave nobody up. In the first half of that the root took in 2.9 GB and matched only 1,011 messages, since [it reads most of them twice](starved-gather.md).

### The figures of 0.3 that the manual had

`tcp;ofi_rxm` was untuned. The [raw results](results/real-machines/runs-0.3.jsonl), [the surviving night's log](results/real-machines/surviving-night-0.3.txt) and [the checker's report](results/real-machines/chaos-0.3.txt) remain.

| | |
|---|---|
| 12 steps on 250 machines, 2,000 ranks | 7.0 to 9.8 s; 0.2 took 12.4 to 15.4 |
| the same with 8,000 | 27.1 to 28.2 s; 0.2 took 57 to 58, and failed once |
| the slow gather of 8,000 | 103 s a step |
| 100 steps on 4 machines of 1 rank | 3.1 to 3.4 s; `tcp;ofi_rxm` took 3.9 to 4.3 |
| 25 steps on 4 of 8 | 5.1 to 5.7 s; `tcp;ofi_rxm` took 6.7 to 7.2 |
| 0.2 on 1,000 machines of 8, the 1% slice | 94 s, and no recovery from a killed machine in two minutes |

### Simulated, at 65,536 ranks

These are of `b2950f31`, in one run each; [docs/scale.md](../docs/scale.md#the-largest-jobs) has the table. Joining took 0.73 s where it had taken 0.39, and the cause was not looked for. All ranks had reported after 0.43 s.
The loss of 5% took the simulator 11 minutes of processor time.

The figures for one process with many peers were measured again too, and are worse than 0.4's. An idle peer costs 120 B against 115, and keepalives to 8,000 take 0.87% of the link against 0.12%.
8,000 active peers take 16.9 MiB against 15.4, or 18.9 against 17.6 with 256 KB each, and 100,000 take 61.9 against 39.6. The gather from 7,999 strangers takes 4.6 to 13.1 s against 4.5 to 13.0.

## The fifth version again

**The question, written before any machine was borrowed.** Six lab hosts of 64 ranks on one core show needless recoveries too, and [several causes](crowded-cores.md) have been mended there.
But that job has 384 ranks, so it has none of the work that grows with the job, no crowd at the bootstrap server, and no tunnel. Does the surviving night of 16,000 ranks now finish, with no fault and
after the loss of 5% of its machines, and if not, what keeps the slowest machine busy? It failed only with 250 machines of one core, so that is the smallest cluster for it.

It finished, but had one needless recovery in its first step. That build slept in place of yielding, which was slower, and still flooded a silent server. So the machines were given back, and borrowed once more for the same question with both changed,
and with that day's changes to liveness: does it now pass with nobody given up, and do the plain night and the slow gather still?

**The third question,** written once that had failed: is the fault in the job's size, or in 64 ranks on one slow core? Half the ranks on those machines have passed, but that halves both. So the same 16,000 ranks run on 250 machines of two cores,
which is the smallest cluster that tells the two apart.

### Two cores pass, and one does not

All runs have 250 machines of 64 ranks, and builds without link-time optimisation. Every run that finished had `wrong` 0. [The logs](results/real-machines/surviving-night-0.5.txt) and [the results](results/real-machines/runs-0.5.jsonl) are kept.
The faults were the same each time: 13 machines lose power after 35 s, and 13 others are cut off from 95 to 110 s. The night had 14 steps on one core, and 30 on two so that it lasted for both faults.

| machines | build | run | outcome |
|---|---|---|---|
| one core, first set | as `6b7442e7`, without that day's changes to the machine link | surviving, with faults | It finished in 223 s. Ranks on two machines were given up in the first step. The cut ended before anybody was written off. |
| | | surviving, one step, twice | Both finished, with steps of 13.5 and 14.8 s. |
| one core, second set | `06f99ae1` | surviving, with faults | It was still in step 0 after 280 s and eight recoveries. One live rank was written off. |
| | | the same without faults, three steps, with a peer timeout of 30 s | It finished with no recovery. |
| | | plain | Two runs of four gave up a live rank. |
| | the same, but sleeping in place of yielding | surviving, three times | Each had two needless recoveries in 75 s. |
| | the same without the changes to the machine link | surviving; plain | Two needless recoveries in 70 s; one run of three failed. |
| | `accb68d2` | surviving; plain | A live rank was written off; one run of three did not join. |
| | `c9c7e4ac` | the slow gather | It had not ended after 430 s, but two machines vanished meanwhile. |
| two cores | `c9c7e4ac` | surviving, with faults | It finished in 122 s, with one recovery for each fault. Only the ranks of those machines were replaced. |
| | | plain; the slow gather | They took 25 and 129 s, and gave nobody up. |

**So the fault is the crowding, and not the size.** It is not mended. What differed between the two sets of one-core machines is not known, but every build failed on the second, so the first success does not show that the changes help there.
Nearly all who were given up were in the first step of an epoch, which opens all sessions and takes 10 to 15 s. Machine 115 was among the two busiest of the first set and the busiest in several runs on the second, and its rank 7367 was given up on both.
That points to the night's own plan, and was not followed up. On that machine a progress thread waited 4.3 s for the core after running for 21 ms.

**The collapse of the join is explained.** On the second set it came in three joins of six with the old code, of which two were of a gather program that was stale by mistake. One was watched: 6,000 ports sent the server up to 30,000 packets a second,
and the tunnel took 84% of its core. With [retries paced by the job's size](crowded-cores.md#a-slow-server-was-flooded) none of 14 joins there collapsed.

1,000 machines were not tried. The night had passed only at the end, when neither the time nor the budget that was left would have covered a start of 40 minutes.
`sennit chaos` last ran on real machines with version 0.3, and found no violation in 94 million operations on 320 of them.

### Simulated again

The figures in [docs/scale.md](../docs/scale.md) are of `06f99ae1`, which precedes the last changes to congestion control and liveness. The ranges for 64 KB at 30% loss, and for the link in mid-network, were measured with those changes to congestion control.
The other ranges are older, and one new run fell within each. The figures of `sennit sim hub` are older too, and were not run again.

- Joining 65,536 still takes 0.73 s, and the gather at the slowest root 11.3 s, where it took 10.9 the day before and 7.8 in 0.4. Neither cause was looked for.
- 100,000 peers still take 61.7 MiB. With 30,000 this version takes 29.7 MiB and `06e6643e` takes 28.4, while the exchange lasts 0.2 s against 4.9. So the growth comes at larger sizes, perhaps where the peers outnumber the 32,768 receives that can be posted.
- At 30% loss, one run of the incast to eight receivers dropped 9.9% of its packets, where the day before it had dropped 2.9%. Its goodput was the same.
