# Where the night's time goes

**The question, written before any machine was borrowed.** With 64 ranks on each of many machines, what sets the time of a step: the machines' cores, a few late machines, or the
waiting for them? And how far is that from what the hardware can do? One machine cannot tell, since there all hosts share the same cores, so none is idle while another is late.
The simulator charges nothing for a core. The brief's 8,000 processes at the target's 64 a machine need 125 machines, and two cores each are the least on which that density has run.
The scripts are first tried on three such machines.

## The runs

**The table has 8,000 ranks on 125 machines, and not the target's 65,536.** That is the brief's number of processes at the target's density. The largest cluster that can be borrowed is kept for the runs
through failures, which may start only once the same density has passed on one machine. These runs cost 32 core-hours. Figures for 65,536 are [simulated](#simulated-at-65536).

The code is `1cea7075` with [`--timeline`](../docs/night.md#where-the-time-goes), built with link-time optimisation. The settings are the defaults, so packets are encrypted. The user is an ordinary one, and the MTU is 1,500.
Each machine is virtual, with two cores of an AMD EPYC (Zen 5), and every fourth uses the `direct` provider. Traffic goes through tunnels that run on those cores, so it is far slower than on a real network,
and the machines' speeds differ by a factor of two. Every run had `wrong` 0, and nobody was given up. [The reports](results/where-the-time-goes/first.jsonl) are kept, in this order.

    RANKS=64 bench/machine first-host:7000 125 $I results/night sennit night --steps 20 --json --timeline --seed $S

| run | all steps, s | the limit, s | times the limit |
|---|---|---|---|
| 20 steps, with seeds 1, 2 and 3 | 43.4, 42.9, 43.7 | 7.9 | **5.5** |
| the same without `--timeline`, once | 46.8 | 7.9 | 5.9 |
| 10 steps with `--survive`, and no fault | 25.3 | 3.9 | 6.4 |
| two steps of the all-to-all, among 2,000 ranks | 9.9 and 6.6 | 0.15 each | 44 for the second |

### The phases

These are seconds from when the first rank began the phase, as means of the three nights. A machine has finished a step when all its ranks need only the all-reduce.

| phase | the last rank began | half of the machines | 90% | the last | the tail | the limit |
|---|---|---|---|---|---|---|
| start and join | 2.2 | 3.0 | 3.4 | 4.3 | 0.9 | under 0.1 |
| set-up: memory, and an all-gather of addresses | 2.0 | 3.1 | 3.8 | 4.8 | 1.0 | about 0.1 |
| the first step | 2.44 | 3.11 | 3.21 | 3.33 | 0.12 | 0.38 |
| **an ordinary step** (17 of the 20) | **1.31** | **1.66** | **1.81** | **1.94** | **0.13** | **0.38** |
| a step with the gather (2 of the 20) | 1.26 | 2.59 | 2.83 | 3.40 | 0.57 | 0.51 |
| the end: adding up the report | 0.16 | 0.22 | 0.24 | 0.33 | 0.09 | 0.01 |
| everything, from the first launcher's start to the exits | | 51.7 | 51.7 | 52.0, 52.0, 61.8 | | 8.1 |
| the all-to-all's second step | 0.51 | 6.14 | 6.41 | 6.56 | 0.15 | 0.15 |

The launchers themselves started up to 1.8 s apart, and the set-up overlaps the join's tail. With `--survive` the join took 9.1 s and the set-up 6.7. In the first night a few launchers exited 9 s after the rest, which was not traced.

| a single request, ms | median | slowest 1% | a rank's last request in |
|---|---|---|---|
| halo send | 274 | 920 to 1,000 | 2% of steps |
| note send | 774 | 1,690 to 1,840 | 64%, and a note's receive in 8% |
| ticket, which stays within the machine | 230 | 1,100 to 1,300 | none |
| tile read | 230 | 770 to 840 | none |
| image write | 211 | 710 | 15% |
| share of the gather | 1,840 to 2,190 | 2,390 to 2,840 | 10%, which is nearly every gather |
| 64 bytes of the all-reduce | 16 | 650 | |

### What the machines did, up to the 90%

| % of the cores' time | first step | ordinary step | gather step | all-to-all |
|---|---|---|---|---|
| computing, with making and checking the data | 0.8 | 1.1 | 0.8 | 0.9 |
| the library: posting | 2.7 | 2.8 | 1.7 | 3.7 |
| the library: sending, receiving and polling for the rank's own traffic | 18.3 | 17.1 | 19.1 | 20.4 |
| the library: the same once the rank needs only the all-reduce | 8.3 | 12.5 | 8.2 | 1.4 |
| the library's own threads | 7.6 | 5.5 | 3.9 | 11.0 |
| other programs, mostly the tunnel and its kernel threads | 30.4 | 27.6 | 21.8 | 31.7 |
| waiting for the disk | 0 | 0 | 0 | 0 |
| taken by the hypervisor | 11.9 | 13.0 | 11.1 | 22.5 |
| idle | 20.1 | 20.3 | 33.5 | 8.5 |

| % of the ranks' time | first step | ordinary step | gather step | all-to-all |
|---|---|---|---|---|
| running | 1.1 | 1.0 | 1.0 | 3.3 |
| waiting for a core | 46.4 | 50.3 | 31.3 | 62.6 |
| asleep, waiting for peers in their own traffic | 24.1 | 14.7 | 42.4 | 28.3 |
| asleep, waiting for the all-reduce | 28.4 | 33.9 | 25.4 | 5.8 |

In the tail the cores were two thirds idle. A rank and step cost 25.5 ms of processor time, of which 0.7 is the night's own. It has 581 packets, 19 newly opened sessions, 10 grants and 3.5 keepalives, and 0.2% of the packets were sent again.
Profiles of three machines are flat. Half of the ranks' time is the kernel's, the largest single function is the spin in `Progress::rest`, and the cipher has 0.4% of the cores. The all-to-all sends 3.9 packets for each message.

### Who was last, and why

In 47 of the 60 steps the last machine was **short of cores**, and the hypervisor typically took 38% of them meanwhile. Five such machines were last in 37 steps. In the other 13 the last machine was mostly idle,
and **waited**, usually for a note that a late rank elsewhere had to receive. None had **more work**: the most was 1.03 times the median's requests. There was no **fault**.
In every gather the last machine waited to send its shares, while the root's machine was 24 to 63% idle.

## The limit

All machines sent plain UDP to each other at once, in offloaded bursts of full packets, through the same tunnels (`udp-mesh`, in `bench/limits`). At the best offered rate the mean machine sent and received
123 MB/s, with its cores 95% taken. A tenth of the machines had under 107 MB/s, and the slowest 63. The round trip took 2 ms, sealing and opening a full packet 99 ns, and a core copied 17 GB/s.

| an ordinary step, for one machine | s |
|---|---|
| 43.1 MB of payload to and from other machines, at 123 MB/s | 0.351 |
| the night's own work, 0.043 s of processor time as measured, on two cores | 0.022 |
| the cipher, and one copy of the 21 MB that stay within the machine | 0.002 |
| the all-reduce's four levels between machines, up and down | 0.008 |
| **the limit** | **0.38** |

The parts add up, since the first uses the cores fully. A gather brings the root's machine 32 MB more. It only receives them, which I counted as half of the cost, so that step's limit is 0.51 s.
The all-to-all has 15 MB for each machine and step. The join's table and the set-up's addresses are about 130 KB each, and the set-up clears 0.2 GB on each machine.
This limit is for mean machines. In lock step the slowest sets the pace, and at its 63 MB/s the limit is 0.71 s, so a step takes 2.7 times that.

## Simulated at 65,536

These are **simulated**, with 64 ranks on each host, round trips of 1 ms and links of 10 Gbit/s. The simulator charges nothing for a core, and the gathers charge a host 50 µs for each packet.
Whole steps of that size would take it some 200 GB of memory, and were not run.

| simulated, s | half of the senders | the last | packets at the root for each sender, in and out |
|---|---|---|---|
| joining 65,536 | | 0.50 | |
| the night's gather alone, among 65,536 | 8.3 | 29.1 | 8.3 |
| the same among 8,000 | 2.5 | 3.9 | 9.0 |

    sennit sim incast --senders 65535 --size 488 --first-contact --per-host 64 --round-trip-us 1000 --queue 64M --socket 8M --tunnel-us 50

On the real machines the gather added 1.5 s to its step, which would be 12 s at the target if it grows in proportion. If an ordinary step stays at 2 s, a gather of 12 to 29 s is a third to three fifths of the night at the target.

## What to speed up

1. **Give the machines less to do for each message, and for each wait.** The library takes 38% of the cores, or 25 ms for a rank and step, where its bytes need under 0.1 ms of cipher and copy. A third of that is spent
   by ranks that need only the all-reduce. Ranks wait for a core half of the time, so each dependent request takes 0.2 s, even within a machine. Fewer wake-ups, polls and first contacts are the levers. Cycles for each byte are not.
2. **Get the all-reduce down its tree before the next step's bulk.** The last rank learns that a step is over 1.3 s after the first, which is two thirds of a step. The likely cause is that each hop waits for a core and a link behind the ranks that have already begun.
   Its neighbours' notes and halos wait for it, and the cores are a fifth idle meanwhile.
3. **Make the gather's cost follow machines.** It adds 1.5 s here, with the root's machine partly idle, and it is the one part of a step that grows with the job.

The tail of an ordinary step is only 7% of it, and comes from the hypervisor. [The second table](#the-second-table) shows that slow machines cost more than that, and corrects the second point.

**My wrong guess** was that live ranks would be given up at this density. In six runs none was.

## The instrument

`--timeline` made no difference that these runs can show. Reading a thread's processor time around every call would have cost a system call each, so stretches under 50 µs are timed by the clock alone.
The first version spread a rank's processor time evenly over one long wait, and so the cores' shares in the tail added up to 110%. They are now scaled to what the kernel counted. The shares above were not affected.

## The second table

**The question, written before the machines were borrowed again.** Since the first table, waiting ranks offer a crowded core more often, waiting collectives open few sessions, and the gather and liveness have changed.
Each was measured where all hosts share the same cores. What do they gain together on the same 125 machines, in turns with the first table's build, and where does the time go now?

The new build is `b23b3797`. It has `82c70fd1`, the change to crowded cores that was taken back afterwards, and it **lacks the fan-in bundles**, which came later. These are other machines of the same kind.
Plain UDP again carried 123 MB/s, so the limit is the same. They cost 29 core-hours. [The reports](results/where-the-time-goes/second.jsonl) of the three runs that finished have `wrong` 0, and nobody was given up in them.

| in the order run | 20 steps, s | times the limit | median step, s | slowest step, s | processor time for a rank and step, ms |
|---|---|---|---|---|---|
| new, seed 1 | 46.7 | 5.9 | 2.10 | 5.0 | 26.4 |
| old, seed 1 | did not finish | | | | |
| old, seed 2 | 54.7 | 6.9 | 2.48 | 4.8 | 28.4 |
| new, seed 2 | 52.0 | 6.6 | 2.14 | **10.0** | 26.2 |

The second run started late on one machine, and my script stopped it after 70 s. **No gain is shown.** One pair is too few, and the old build took 43 s on the first set of machines.

| the new build's two runs, s | half had begun | all had begun | half of the machines finished | 90% | the last |
|---|---|---|---|---|---|
| start and join | 0.7, 0.6 | 2.5, 1.8 | 3.3, 2.4 | 3.6, 2.8 | 4.6, 3.5 |
| set-up | 0.7, 0.5 | 2.0, 1.6 | 3.9, 2.3 | 4.5, 2.7 | 6.5, 3.9 |
| the first step | 1.0, 0.6 | 3.6, 2.1 | 4.0, 2.5 | 4.3, 2.5 | 5.0, 2.5 |
| an ordinary step | 0.35, 0.29 | 1.32, 1.35 | 1.78, 1.79 | 1.94, 2.02 | 2.04, 2.17 |
| a step with the gather | 0.31, 0.30 | 2.11, 1.14 | 2.67, 6.17 | 2.86, 6.22 | 3.39, 6.29 |

Up to an ordinary step's 90%, the cores spent 1% computing, 35% in the library, 25% on other programs and none on the disk. The hypervisor took 12%, and 27% was idle. Ranks that needed only the all-reduce still used 13%.
Single requests took about as long as in the first table, but for the slow gather below. The last machine was short of cores in 34 steps of 40, and waited in the others.

- **The first table made me misread the all-reduce.** It showed only when the last rank began. Half of the machines have all begun after 0.3 s, and only the slowest take 1.3 s. Yet half finish only 0.45 s after that.
  So nearly every machine waits for the few late ranks, whose notes and halos it needs. **Slow machines matter far more than the short tail suggests**: their lateness comes at the start of a step, and spreads. What sets the step is
  how long the slowest machines take over their own work, so less work for each rank helps most there.
- **One gather took 10 s,** where the new build's other three took 2.6 to 3.8. Half of the machines finished only after 9.9 s. The root's machine was 15% idle towards the end, and its sockets dropped 97,642 datagrams in that run,
  against 12,041 in the other. The old build dropped 87,785 and had no such step, so that alone does not explain it. The cause was not traced.
- **A launcher again exited 10 s after the rest,** in one run of the three. That is what made the next run start late. It is not traced either.

## The third table

This is the plain night of [8,000 ranks on 500 machines of one core](thousand-machines.md), which was the most that could be borrowed. It is one run of 20 steps, of `e675577b`, with default settings.
The machines are of the same kind as before, but each has half the cores and a quarter of the ranks, and its tunnels open on demand. So the tables do not show a gain or a loss of the code.

**The 20 steps took 42.7 s, where the limit is 4.3 s. That is 10 times the limit,** 8 times in an ordinary step, and 18 times in one with the gather.

| phase, s | the last rank began | half of the machines | 90% | the last | the tail | the limit |
|---|---|---|---|---|---|---|
| start and join | 0.97 | 1.68 | 1.80 | 2.27 | 0.48 | under 0.1 |
| set-up | 0.87 | 1.22 | 1.41 | 2.45 | 1.04 | about 0.1 |
| the first step | 1.50 | 1.95 | 2.09 | 2.32 | 0.23 | 0.19 |
| **an ordinary step** (17 of the 20) | **0.76** | **1.17** | **1.35** | **1.52** | **0.16** | **0.19** |
| a step with the gather (2 of the 20) | 0.86 | 6.74 | 7.08 | 7.14 | 0.07 | 0.40 |
| the end: adding up the report | 0.06 | 0.13 | 0.14 | 0.24 | 0.10 | 0.01 |
| everything, from the start to the launchers' exits | | 55.0 | 56.6 | 71.5 | 14.9 | 4.5 |

| a single request, ms | median | slowest 1% | a rank's last request in |
|---|---|---|---|
| halo send | 251 | 710 | 2% of steps |
| note send | 548 | 1,302 | 63%, and a note's receive in 6% |
| ticket | 230 | 710 | none |
| tile read | 194 | 597 | none |
| image write | 106 | 460 | 19% |
| share of the gather | 4,776 | 7,366 | 10% |
| 64 bytes of the all-reduce | 7 | 460 | |

| % of the cores' time, up to the 90% | first step | ordinary step | gather step |
|---|---|---|---|
| computing, with making and checking the data | 0.6 | 0.9 | 0.2 |
| the library: posting, sending and receiving for the rank's own traffic | 14.6 | 13.5 | 6.0 |
| the library: once the rank needs only the all-reduce | 3.6 | 5.8 | 2.0 |
| the library's own threads | 5.3 | 3.6 | 1.6 |
| other programs: mostly the tunnel, and a little of the scripts that measured | 36.0 | 31.4 | 14.9 |
| waiting for the disk | 0 | 0 | 0 |
| taken by the hypervisor | 15.6 | 15.0 | 8.2 |
| idle | 24.2 | 29.8 | 67.1 |

In an ordinary step a rank ran for 1% of the time, and waited for a core for 42%. It slept for 19% until its own traffic ended, and for 38% until the all-reduce did. In the tail the cores were three quarters idle.
A rank and step cost 25 ms of processor time, 699 packets and 19 newly opened sessions.

**Who was last.** In 17 steps the last machine was **short of cores**, and the hypervisor typically took 27% of its core meanwhile. In two it **waited** for others. In one gather it was the root's, with 7.8 times the **work**. There was no **fault**.
In both gathers the root's machine was never idle. [Its launcher was also the last to exit](thousand-machines.md#what-is-still-wrong), by 12 s.

**The limit** is counted as before. Plain UDP, in groups of 20 machines, carried 78 MB/s each way for the mean machine, under 68 for a tenth, and 34 for the slowest. An ordinary step has 13.3 MB to and from other machines, which take 0.17 s.
The night's own work adds 0.012 s, and the cipher, the copies and the all-reduce as much. Half of the cost of the gather's 32 MB is 0.21 s. At the slowest machine's rate an ordinary step needs 0.41 s, and takes 3.7 times that.
The night keeps tunnels to all 499 other machines, which may cost more for each packet than those 19 did.

**What stands in the way.**

1. **The gather is a quarter of the night, and is bound by the root's core.** It adds 5.6 s to its step, or 0.7 ms for each sender, while the other machines are two thirds idle. That machine took in only 5,000 to 10,000 packets a second, against 53,000 in plain bursts.
   A share of 4 KB is three packets, and only single packets travel in fan-in bundles. Bundling a few packets for each sender is the lever.
2. **An ordinary step is bound by the slowest cores, and by packets more than bytes.** The library has 23% of the mean core and the tunnel more, and both pay for each send and wake-up. Each dependent request waits 0.2 s for cores.
   The last rank begins 0.76 s late, and the others then wait for its notes, which is why 30% is idle.
