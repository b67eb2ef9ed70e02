# The night on 500 machines, of the 1,000 that were asked for

**The question, written before any machine was borrowed.** Do 8,000 processes on 1,000 machines of one core run the night through one lost machine, and then through 5% at once, with default settings, no wrong byte and no live rank given up?
No version has. One machine cannot hold 8,000 processes with a core for every eight, and the simulator runs the night and the membership protocol only apart, with a guessed model of the tunnels. The size is the brief's, so no smaller cluster answers it.

**The second question.** Do the scripts work on such machines, does the target's density of 256 ranks on eight cores survive a lost machine, and why do a few launchers exit 10 s late? In the lab all hosts share two cores, so none is gone while another still closes.
Four machines are the fewest that keep a quorum through both faults of the script.

**1,000 machines were refused:** no more than 500 could be borrowed. So the first question is asked of 8,000 processes on 500 machines of one core, which is twice the brief's density.

**The answer is yes on 500 machines. On 1,000 it is still open.** The night went on 8.3 to 9.4 s after the machines fell silent, which misses the aims of 7 and 8 s.

## Every attempt

The three runs on 500 machines are of `e675577b`, built with link-time optimisation, with default settings, an ordinary user and an MTU of 1,500. The machines are virtual, with one core of an AMD EPYC (Zen 5), and every fourth uses the `direct` provider.
Traffic goes through tunnels that use that core, open on demand and close after half a minute. Each run was made once, and no machine was left out. [The reports and logs](results/thousand-machines) are kept. All this cost 152 core-hours, of which starting the 500 took 47.

A machine *falls silent* when its launcher and all its ranks are stopped at a given time of the clock. Its ports stay open, so the others get neither an answer nor an ICMP error. The 1 and the 25 machines were drawn at random beforehand.

| in the order run | 500 x 16, surviving | 500 x 16, plain | 500 x 8, surviving |
|---|---|---|---|
| processes, and spares | 8,000 and 500 | 8,000 | 4,000 and 500 |
| steps, and their time, s | 100 in 266 | 20 in 43 | 60 in 98 |
| `wrong`; live ranks given up | 0; none | 0; none | 0; none |
| joining, s | **28.6** | 2.1 | 6.5 |
| the median, 99th-percentile and slowest step, s | 1.71, 13.8, 16.6 | 1.53, 7.8, 7.8 | 0.82, 11.7, 11.7 |
| a step with the gather, s | 4.5 to 7.1, after one of 2.9 to 5.5 | 6.5, 7.8 | 2.3 to 5.2, and once **9.3** |
| one silent machine: reported, agreed, the night goes on, s | 7.0, 7.4, **9.3** | | 7.0, 7.4, **8.3** |
| 25 silent machines: the same | 7.0, 7.7, **9.4** | | 7.0, 7.6, **8.7** |
| ranks replaced | 16, and 401 | | 8, and 200 |
| the largest process; the library's most and mean, MiB | 110; 69, 28 | 80; 39, 17 | 90; 49, 17 |
| packets sent again | 0.017% | 0.009% | 0.007% |
| from the last step until the median and the last launcher has exited, s | 9, 16 | 10, **26** | 5, 8 |

The two slowest steps of a surviving night are those with a recovery. Each had exactly two recoveries, every accusation in the logs names a silenced machine, and all other launchers exited with 0.
The 401st rank was a spare that had been taken in after the first fault. A surviving night's join includes the 2 s for which `--begin` listens for a running job. The gathers of the surviving nights are as rank 0 saw them, whose step before is prolonged by the early shares.
[The third table](where-the-time-goes.md#the-third-table) has the plain night phase by phase.

These came before, on four machines and with earlier builds of the same day.

| machines x ranks, and cores of each | run | outcome |
|---|---|---|
| 4 x 8, one | two silent machines in turn | It went on after 6.3 and 6.3 s. |
| 4 x 8, confined to one of six | the same, but my script started one machine late | The first fault struck during the join, which ended after 19 s. It went on 6.2 s after the second. |
| 4 x 256, eight | one silent machine, with 86 spares on each | It went on after 10.4 s. The median step took 2.3 s and the join 3.9 s. The largest process had 96 MiB, and over 28 GiB of the first machine's 32 stayed free. |
| 4 x 256, eight | three plain nights of two steps | They passed. |
| 4 x 256, eight | three all-to-alls | **Two gave up a live rank.** [See below](#what-is-still-wrong). |
| 4 x 192, six | 21 all-to-alls, to time the exits | They passed. |

| simulated, from the silence: reported, and all have gone on, s | one machine | 5% |
|---|---|---|
| 1,000 x 8, `--real-machines` | 6.0, 6.8 | 5.9, 7.6 |
| the same, with tunnels that take up to 2 s to open | | 6.9, 9.0 |
| 1,024 x 64 | | 6.3, 6.8 |
| 256 x 256, at 20 µs a packet | | 6.2, 6.8 |

Those runs have the monitors alone, with no night beside them. Two simulated steps of 8,000 ranks, with a twentieth of the bytes and tunnels that take up to 3 s to open, failed nothing either.

## What was changed for it

**Spares on every machine.** With `--start-with`, 5% of the machines would have stood idle, and the job would not have had the brief's size. `--spares` numbers each machine's spares after all blocks of ranks.
Numbering them round the machines would spread one lost machine's ranks more thinly, but would cut the voters' sets into thousands of runs, so it was not built.

**A waiting spare leaves the root alone.** It inquired there every 2 s, all night. In the lab 60 spares sent the root 70 packets a second, which would be 1,200 for 1,000, and as many answers. Now it inquires only while no member sponsors it.

**The table of neighbours did not matter.** The machines' interface is a tunnel without ARP, so `join` counts nobody.

**Launchers that exited 10 s late.** Random loss of up to 25%, dropped ICMP, small device queues and paused hosts did not reproduce it in the lab, where all hosts end within a moment of each other. On real machines an all-to-all did.
The late ranks had nothing pending and were closing, and their machines had dropped hundreds of thousands of packets in their own device queues during the run. By reading, such a rank waits for the acknowledgement of its last record. The peer's acknowledgement and FIN were lost, and the launcher that would have answered for it has gone too.

| 4 x 192, the all-to-all | runs in which a rank exited 7 to 10 s after its machine's first |
|---|---|
| as it was | 3 of 6 |
| in turns with that, launchers held for 11 s by a sleeping child | 0 of 6 |
| **launchers stay for 2 ms a rank, and 2 s at most** | 0 of 9, on other machines |

Staying only while somebody asks would cost a healthy job nothing. But a witness cannot tell a question from a FIN, which is inside the cipher. A fixed stay would slow every small job.

## A review of the spares

A model that had not written `--spares` tried it on three lab hosts with one rank each, on a busy machine, once for each case.

| trial | result |
|---|---|
| A member is killed, with and without `--restart`. | A spare takes its place within a second of the news. |
| A member is stopped, and the only spare left is on its machine, or on a machine of its own. | That spare takes its place after 9 to 10 s. |
| The first machine leaves on notice, and comes back with `--join`. | Its spare replaces the next rank that is killed. |
| Four orders of notice, with a folder on each machine's own disk. Every disk whose launcher gave 0 is wiped. | The next job restores the last step each time. |
| A member is killed as the job finishes, with the spare on a machine of its own. | The spare exits with 0 at once. |
| A spare is stopped until the job has ended. | Its machine's rank finishes 8 s late. The spare exits with 0 and a warning, 18 s after it wakes. It does so too if the job has lost work, as the table of statuses allows. |
| Thirteen odd values of `--spares`. | Each is read as a number or refused at once. |
| `should_resize` without a size, and teams of one. | The job grows into all its spares at once. That follows from the rules for spares, but the manual did not say so. |
| A rank exits before it joins, or one machine has another `--spares`. | That rank or the other first ranks fail with a clear error, and the spares wait on. After a failed start the launchers exit after 126 s, and a machine that has only spares gives 0. |

The last case was not mended then, and [has been since](joining-spares.md#a-start-that-fails). `--start-with` has it too, but only on the machines that have spares. The server answers no inquiry of another size, and tells no spare that a start was abandoned.
A refusal would be wrong where the first ranks are about to be started again, or where an earlier job of that name still holds the port, so it needs more than a line.

## What is still wrong

- **The aims of 7 and 8 s are missed.** All four reports came after 7.0 s, where four machines took 6.0. That fits the second of patience that follows any refuted suspicion for 70 s, which a slow gather would renew. Refutations are not logged by default, so this is inferred.
  The recovery then took 1.0 to 2.1 s. Asking the question about a wholly unheard machine without that patience would meet the second aim at 8 ranks a core, and come near the first.
- **The first join took 28.6 s.** The first machine's core was full for 16 s, of which the hypervisor took 30%, and its sockets dropped 26,000 packets. Even its own ranks had no answer from the server for 10 s, and the other machines were idle. The table and the first collectives took the rest.
  All tunnels were new, and every spare inquires at the root by itself, which doubled its sessions. These two causes were not told apart. The simulator, which has no spares, joins that job in 1.6 s.
- **The root of a gather still exits late.** In the plain night its machine dropped 264,000 packets in the 10 s after the last step, presumably the FINs of 7,999 senders. It was then idle for 10 s more, when the other launchers had gone. Hundreds of other ranks closed 3 s or more after their neighbours, with nothing pending.
  In the long night rank 0 also computed for 5 s, presumably `busiest_port_bytes`. **My wrong guess** was that the launchers' stay would end all late exits.
- **One gather of 4,000 took 9.3 s,** while the root's machine was up to 17% idle and the others had finished. It resembles the gather of 10 s in the second table, and was not traced either.
- **An all-to-all among 256 ranks of one machine can give up a live rank** of that machine, about 15 s after the start, with a send that "did not happen". So it is probably the first handshake over shared memory, of which 32,640 run at once.
  One lab host with 256 ranks on two busy cores showed it in both runs, of which one was as root. Neither 300 connections at a time in place of 96, nor evicting none of them, mended it there. The night has far fewer local peers. [It has since been mended](crowded-handshakes.md).
- In the lab, a few monitors log `peer_closed` as a suspicion after a surviving job has finished. It changes no status, and did not happen on real machines.

## What the run of 65,536 needs

This was the plan. [Another page](full-size.md) has what happened.

[The join and rank 0's computing](joining-spares.md) have since been worked on, but not on real machines.

It has 256 machines of eight cores, which cost 34 core-hours a minute. One lost machine and then 13 leave 242, which need 15 spares each. `T` is a time of the clock, 40 s ahead, and `S` is `T` + 120 on one machine, `T` + 200 on 13 others, and empty on the rest.

    export SENNIT_KEY=... RANKS=256
    SENNIT_JOB_NAME=survive RUN_OPTIONS='--spares 15' START_AT=$T SILENT_AT=$S END_AT=$((T + 600)) \
      bench/machine first-host:7000 256 $I results/survive sennit night --survive --steps 60 --json --log-steps
    SENNIT_JOB_NAME=plain START_AT=$T2 END_AT=$((T2 + 200)) \
      bench/machine first-host:7001 256 $I results/plain sennit night --steps 20 --json --timeline --log-steps
    udp-mesh $((I / 16)) 7900 $T3 $EVERY_SIXTEENTH_HOST

- **The join is the greatest risk.** 3,840 spares will inquire at the root, where 500 did here, and `join` gives up after 2 minutes. The mend is for a spare to ask the root only if no rank of its own machine is joining.
  Without it, start the spares later, with `sh -c '[ $SENNIT_JOB_RANK -lt 65536 ] || sleep 60; exec sennit night ...'` as the program, and say so. That line has not been tried.
- Ordinary steps should take 2.3 s or more, so 60 steps outlast the second fault. Shares of the gather fit one packet at that size and so travel in bundles, which those of 4 KB did not. The simulator gives that gather 3 to 4.4 s, and no real machine has tried it.
- Memory is no obstacle: 342 processes took about 3 GiB. Each rank's table will add up to 12 MiB, or 3 GiB a machine.
- Allow a minute for the end. Rank 0 will compute for about 25 s before it reports.
- Use the night's own pattern, and not the all-to-all.
