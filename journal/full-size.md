# The night of 65,536 processes, and against tuned TCP

The questions were written before any machine was borrowed. All runs have an ordinary user and an MTU of 1,500, and all but that of the fifth question have default settings.

1. **Do 65,536 processes on 256 machines of eight cores run the night through one lost machine, and then through 13 at once,** with no wrong byte and no live rank given up?
   One machine holds about 2,000 such processes, and the simulator runs the night and the membership protocol only apart. The size is the question, so no smaller cluster answers it.
2. **Is the night three times as fast as over the best tuned TCP library,** with 64 ranks on each machine? On emulated hosts no packet waits in a device's queue, and all hosts share one kernel and its cores.
   Eight machines of eight cores are the fewest on which most of a rank's random peers are remote and the job has the 500 ranks of a large slice. They also rehearse the first question's scripts and density.
3. **Do 8,000 processes on 1,000 machines survive the same faults?** [Only 500 could be borrowed before](thousand-machines.md). It is asked only if the budget allows after the first.

These were added after the first attempt at 65,536 had failed, and before more machines were borrowed.

4. **Does that failure show on eight machines, if one of them loses two thirds of its cores, and do the mends end it?** The lab has no tunnel that is starved together with the ranks.
5. **If 65,536 fail again with default settings, do they run with `SENNIT_PEER_TIMEOUT=30s`?** That would not answer the first question. It tells slow machines from other faults of that size.

## The answers

1. **No.** Both attempts gave up live ranks on the slowest machines. The first finished no step, and the second two.
2. **No, it is 2.2 times as fast** as Open MPI over UCX. It is no faster than 9eaccee6 there.
3. **1,000 machines were refused again,** since no more than 500 could be borrowed. The question is still open.
4. **It does not show there.** The old and the new build both run while one machine loses 70% of its cores, and neither at 86%.
5. **Yes, for ten steps,** through one lost machine and then 13, with `wrong` 0 and no live rank written off. A step took 17 s.

The machines are virtual, with eight cores of an AMD EPYC, and every fourth uses the `direct` provider. They are Zen 4, but for the second set of eight, whose first machine was a Zen 5. Traffic goes through tunnels that use those cores.
The builds have link-time optimisation unless a row says otherwise. [The reports, logs and each machine's use of its cores](results/full-size) are kept.
The two sets of 256 cost 307 and 470 core-hours, of which about 150 each went on starting them and copying the programs. The three sets of eight cost 49.

## Every attempt at 65,536

A machine *falls silent* when all its processes are frozen. The 1 and the 13 were drawn at random beforehand, and were struck when rank 0 had logged a chosen step. Times count from the start.

| set | run | outcome |
|---|---|---|
| first, `c6224968` | surviving, with 17 spares a machine | **It failed before any fault.** From 10 s on nearly all cores were busy. Live ranks were accused from 22 s on, and there was no agreement when I ended it at 135 s. |
| | plain, to see whether the monitors alone were to blame | **It failed in the first step,** at 36 s. A rank of the slowest machine had given up a healthy peer. |
| | plain, without that machine | **It failed in the set-up,** at 19 s. A rank of another slow machine was given up. Which rank had waited for it was not logged. |
| second, `f5a80d5d` | surviving, with 20 spares a machine | **It failed.** Live ranks were given up at 20, 100 and 158 s. I ended it at 222 s, without the second fault. |
| | the same with `SENNIT_PEER_TIMEOUT=30s` | It finished. See the next table. |

In the fourth run the first needless recovery took 30 s, and lost nobody. Two steps of 17 and 20 s followed. One machine fell silent 2 s after the second false alarm, and that recovery replaced its 256 ranks and no others, in 35 s.
The third false alarm accused a whole live machine, and had led to no agreement after 64 s.

| 256 x 256, with a timeout of 30 s | |
|---|---|
| steps, and their time, s | 10 in 283 |
| `wrong`; live ranks written off; needless recoveries | 0; none; none |
| joining, s | 23.9 |
| the median step; the 99th-percentile and slowest, which has a recovery, s | 16.7; 81 |
| steps without a recovery, s | 10.5 to 22.5 |
| the one step with the gather, and the step before it, s | 16.3 and 21.5 |
| one silent machine: reported, agreed, the night goes on, s | 25.0, 26.4, 37.2 |
| 13 silent machines: the same | 24.3, 26.6, 40.1 |
| ranks replaced | 256, and 3,368, of which 40 had been spares |
| the largest process; the library's most and mean, MiB | 146; 104, 51 |
| memory used on the median and the fullest machine, GiB | 7.6, 8.5 |
| packets sent again | 2.1% |
| from the last step until the median and the last launcher has exited, s | 5, 10 |

All four accusations in its logs name a silenced machine, and all other launchers exited with 0. The report counts three failed sessions, whose peers were not logged.
Ten steps are a fifth of a proper slice, and were what the budget left.

These came before.

| | outcome |
|---|---|
| 8 x 256 with 86 spares each, through two silent machines in turn | It went on after 9.3 and 7.7 s. The median of 50 steps took 3.3 s. |
| 8 x 256 with 40 spares each, `c6224968`, through one | It went on after 7.2 s. |
| simulated, 256 x 256 at 20 µs a packet, with the code of about `c6224968` | It joined in 3.3 s. The loss of 13 machines was reported after 5.9 s, and all had gone on 1.8 s later. The latter run ended only after the first set had been started, on the strength of [an earlier build's](thousand-machines.md#every-attempt). |

## The machines are unequal

| run | share of the cores that the hypervisor took, on the median and the worst machine | machines that lost a quarter or more | idle share of the median machine |
|---|---|---|---|
| the first | 7%, 63% | 30 | 10% |
| the fourth | 7%, 50% | 16 | 51% |
| the fifth | 5%, 46% | 16 | 63% |

One more machine lost little, but needed twice the median's processor time. It caused the third false alarm. So the slowest machines have 60 to 90 ranks for each core that they really get, which is [where live ranks have been given up before](starved-processes.md#on-real-machines).
In lock step all wait for them, which is presumably why a step takes 17 s where it took 3 on eight machines. The individual give-ups were not traced, since the default log does not say what a session had heard.

**My wrong guess** was that eight machines of the same density were a rehearsal. They showed neither such slow machines, nor what a job of this size makes of them.

## The storm of reports

Every question about a silent rank, and every refutation, is flooded to all monitors of the job. A monitor passed news on every 50 ms, so a few slow machines kept 256 monitors on every other machine busy, which then raised questions too.
In a profile of a healthy machine, 130 s into the first attempt, monitors took 77% of the cores. Over half of that was one subtraction of sets, in merging reports.
The cores were full 10 s before the first accusation. That was not profiled. By reading, each change of the ready spares went along the ring within each machine as well as down its tree, and the spares took 10 to 20 s to arrive.

| change | what it gains by itself |
|---|---|
| A merge skips what is already known. It was quadratic in the number of different counters. | A report with 40 counters over 3,000 ranks is merged in 72 to 78 µs in place of 1,910 to 2,050. |
| A token bucket limits lasting floods to one in 1 ms for each rank of the machine. | A machine of 256 handles 4 a second in place of 20, by its unit test. Machines of 50 ranks or fewer are as before, in a job of 200 or more. |
| News of spares takes only the tree within a machine. | By reading, a rank is told once in place of up to nine times. |

The last two were not measured apart. Together with [the other mends of that hour](crowded-handshakes.md), the median machine was 51% idle in place of 10%, and two agreements were reached.
One failure does not empty the bucket: three simulated recoveries, with 128 and 256 ranks a machine, gave the same figures as before. 400 seeds of `sennit sim elastic` and 200 of `survival` passed.

| option that was not built | why |
|---|---|
| A longer fixed gap on dense machines. | Votes wait for the gap, so every ordinary recovery would be slower. |
| Only a machine's head hears of questions elsewhere. | It would end the storm at its root. But every voter must itself have seen a question stand for the timeout, so it changes the protocol's safety argument. |

For the fourth question, real-time threads took a share of every core of one machine of eight, in random bursts. Each run was made once.

| share, and mean burst | `c6224968` | with these changes |
|---|---|---|
| 70%, 60 ms, for 45 s | Steps took 6 to 8 s. | Steps took 7 to 8 s, without link-time optimisation. |
| 86%, 200 ms, for 45 s | That machine was accused at 19 s, and no agreement followed. | The same at 18 s, again without it. |
| 72%, 100 ms, for 110 s, and another machine falls silent | | `f5a80d5d` went on after 16 s, and gave nobody else up. Steps took 10 to 25 s, so my limit ended it before the last. |

## Against tuned TCP

These have 512 ranks on eight machines. The rivals do not encrypt, and yield their core when a poll finds nothing. Their TCP had a least timeout of 1 ms unless a row says 200, no slow start after idling, and a wider range of ports.
The other settings are [those that suit them in the lab](rivals.md). A small PMIx host on each machine started the MPI ranks in place of `mpirun`. Each figure is one run of ten steps, after five or ten that were not timed.

| the choice of the rival | CUBIC, s | CUBIC with 200 ms | BBR |
|---|---|---|---|
| **Open MPI 4.1 over UCX 1.13** | **14.8, 13.6** | 15.2 | 20.3 |
| Open MPI 4.1 over its own TCP | 17.8, 28.4 | 21.5 | It lost a connection. |
| libfabric 1.17, `tcp;ofi_rxm` | 17.9, 39.2 | | 42.6 |
| libfabric 2.6, the same | 27.2, 40.4 | | With buffers of 16 KB it took over 70 s in all. |
| Open MPI 5.0 over its own TCP | It failed to start once, and once took over 70 s in all. | | |
| Open MPI 5.0 over UCX 1.22 | It failed twice in `MPI_Win_flush`. | It failed there too. | |

Sennit took 6.3, 5.8 and 7.8 s between those, and 9eaccee6 once 9.0. The first figure of each pair is from before the last two of those settings, and Open MPI then ran out of ports. The 15.2 is from the second set of machines. With `UCX_TCP_CONN_NB=y`, version 4.1 took over 70 s in all.
libfabric's two figures differ by the untimed steps, so it presumably slows down as it opens connections. Several MPI runs failed or hung while they exited, after their report. MPICH was not tried, nor the first version.

| 30 steps after ten, in turns, on the second set | s | processor time, s | the largest process, MiB |
|---|---|---|---|
| `c6224968` | 23.5, 21.3, 18.6 | 804, 699, 647 | 61 |
| Open MPI 4.1 over UCX, CUBIC | 47.8, 40.5, 47.9 | 2,755, 2,315, 2,787 | 94 |
| 9eaccee6 | 17.8, 19.0, 18.6 | 676, 668, 647 | 61 |

The medians differ by 2.2 times, and the three turns by 2.0, 1.9 and 2.6. **9eaccee6 was faster in two turns and level in one,** after being slower in the single run above. Runs of one build differ by as much, and that was not looked into.

## What is still wrong

- **A few slow machines keep a job of 65,536 from getting on,** with the default timeout. One session that fails ends the epoch, and each epoch begins with first contacts again. [An agent for each machine](agent.md) was meant for this, and was not merged.
- **A machine that is too slow to work but still refutes can hold up the agreement.** By reading, every change of the accusations clears the votes. That happened for over a minute in both attempts, and until the end of the trials at 86%.
- A recovery at that size takes 12 to 15 s from the news, where the simulator takes 1.8 without the barrier. Entering the view took 4 to 5 s of that, and the barrier 3 to 7.
- The night reports a recovery that comes before its first step as having taken 0 s.
- A spare that is being admitted can print that it has waited for `recover` for as long as it has existed.
