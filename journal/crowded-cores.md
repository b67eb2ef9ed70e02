# Surviving jobs on crowded cores

## The problem

A surviving night of 16,000 ranks on 250 machines of one core [failed three times of three](real-machines.md#the-second-question-the-plain-night-does-and-the-surviving-one-does-not). It had recoveries in which nobody was lost, and once it did not join.
Six lab hosts of 64 ranks, all on one core, have such recoveries too. Each host then has a sixth of a core, which is less than the slowest real machine had. Unless a line says otherwise, the figures here are single runs on a busy machine.

No log said who had given up whom, if it was not a monitor. Now the rank says so at `warn`, and so does a monitor whose suspicion stands for a whole timeout, or whose own session is reset.

## Waiting to join took the whole core

This is the share of a core that 64 ranks took while they waited for a machine that never came.

| | before | after | the change |
|---|---|---|---|
| the contact point's thread | 56% | 0.3% | It does not spin. A rank inquires ever more rarely, down to every 2 s, in place of ten times a second. |
| the ranks' main threads | 21% | 7% | A wait in a `Mailbox` does not spin. Each quick answer had earned the next wait 20 ms of spinning. |
| monitors and progress threads | 14% | 3% | Fewer inquiries, and looking at the membership no longer wakes the monitor. |

Backing off alone would have made a replacement up to 2 s late. So a contact point keeps the inquiries that it cannot answer, and answers them when the job announces itself.

## A slow server was flooded

We guessed that all ranks had turned to the bootstrap server, and that one should report for its machine. But one already did. The packets were retries: `reliable::Options::job_size` paces those, and only the simulator set it.
A real endpoint went by its address vector, which is empty until it has joined. So the simulated join of 65,536 had never shown what real ranks do.

These are the packets a second that one machine of a job of 16,000 sent to a server that was cut off.

| | |
|---|---|
| before | 110 |
| with the size given to the joining endpoint alone | 370 |
| with the size given to every endpoint of the job | 13 |

The second row was a surprise. Once keepalives are rationed the machine link takes over, which wakes all 192 other endpoints of the machine. Each then checks its port by a ping to the only peer that it has heard of, and took the job for a small one.
The last two rows also look for a server of version 0.3 ever more rarely, which was not measured apart.

## A yield can take seconds

A trace of the scheduler on the crowded core showed how long a thread waits to get it back.

| | median, s | longest, s |
|---|---|---|
| after a sleep | 0.002 | 0.8 |
| after `sched_yield` | 0.2 to 1.3 | 3.9 |

A waiting caller yields, and as the leader it kept the progress thread out meanwhile. So did the monitor and the collectives' thread, which looked like callers that nap. Now the progress thread stands in for a leader after 250 ms, as it did for a poller, and the library's threads never yield.

**Sleeping in place of yielding lost.** After a yield of over 20 ms, waits slept for 16 times as long. With 128 ranks on a core the median step took 0.89 and 0.99 s, against 0.71 and 0.74 without that and 0.74 and 0.83 before.
On 250 real machines it took 6.4 s against 5.4. It did not end the needless recoveries there either. Commit `852f2413` has that design.

## Shared memory

- The handshake has two round trips, and had one timeout for both. The monitor of rank 0, which has the most sessions to open, was given up by its neighbours in two lab runs of three. The first answer now counts as a proof of life, once.
- The answer to a probe was read only at the next probe. So an idle peer seemed silent for up to 1.3 s, and monitors sent each other a report every 0.8 s to find out. It is now read when the silence is asked for.

`Directory::at` walked the whole job for each draw of a partner, and no longer does. That gain was not measured.

## What is left

- **[Live ranks are still given up](real-machines.md#two-cores-pass-and-one-does-not) with 64 on a slow core.** The lab's six hosts on one core still had needless recoveries before the handshake was changed, and were not run after that.
- **An endpoint of another `Fabric`, with the job's key, does not know the job's size.** If it is open while the ranks join, it should ping a slow server as in the second row above. That was not tried.
- **Waiting is dear.** 64 ranks of the night that only wait took 32% of a core, and 48% with `survive`, before these changes. Each process wakes about 70 times a second, once or more for each peer that it watches.
  Batching those checks would change which peer gets a rationed keepalive, and was not tried so soon before a release.
- **The kernel can starve one thread.** On the slowest of 250 real machines a progress thread was preempted in a page fault, and ran again 6.1 s later. That trace may have lost events. To its peers such a process is paused.
- **A machine's monitors rename their records in one folder,** whose lock passes from one waiting thread to the next. That took up to 3 s with 64 of them in the lab, and 13 s when 384 shared the folder.
