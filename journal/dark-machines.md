# A machine that answers nothing is written off after 6 s

## The problem

An independent study of 9eaccee6, made by a model, found that a silent machine was agreed to be lost after 9.4 to 10.3 s, of which under 0.4 s was work. The rest was two timers in a row.
The question came after 1.1 s, and then had to stand for the peer timeout. That leaves one lossy pair of ports 3.5 s to get through after an outage of 5 s, which a whole machine does not need.

## The rule

A watching machine reports another *dark* if all of these hold:

1. Nothing there has asked or answered for 6.4 s, less four round trips. From 4.25 s on it has been asked every 66 ms, at several ports.
2. The questions about all its ranks have stood here for 5.3 s, on the clock that runs only while this member is awake and has a quorum.
3. It has several ranks.
4. The watcher has heard some other machine throughout those 6.4 s, or is a quorum by itself.

The fourth was missed at first. A watcher that was cut off for 3.7 s, straight after the machine had been, then reported it dark: in netlab that ended an epoch in five of six tries on 12 machines, and in none on three.
The clock of the questions did not stop, since a machine watches too few others to miss its quorum at once.

The report is a third stage of each suspicion's counter, so it needs no field, and a refutation voids it. Every member still times the questions itself, and a quorum must still agree.
A member takes the shorter time only if the whole machine is reported, and only if the report came well after the questions. Otherwise a machine that is back from a cut of its own could shorten a paused rank's time.

## What it costs

**A machine that is cut off cannot be told from a dead one.** So one that is cut off or frozen for 6.4 to 9 s is now written off, and was not. The simulator's judge of write-offs and that of the chaos trials
demanded 8.5 s of every rank, and the first failed within 20 seeds. Both now accept 5.3 s if all of the machine's several ranks were away together, and for over 5 s in all. The judges of outages under 5 s are unchanged.

**A machine with one rank gains nothing.** Only ranks answer heartbeats, so its pause looks the same. A process that answers for the machine would end that limit.

## Choosing the time

`sennit sim recovery --outage-ms 4990` cuts one machine off and counts the runs in which an epoch ends. These are for two machines of two ranks, where no third can pass a refutation on.

| the questions stand for | 30% loss | 45% loss | 30% loss, round trips of 100 ms |
|---|---|---|---|
| 4.4 s | 5 of 100 | | |
| 4.7 s | 0 of 100 | | |
| 5.0 s | | 0 of 200 | 0 of 100 |
| **5.3 s** | | 0 of 200 | 0 of 100 |
| 5.5 s | | 0 of 200 | 0 of 100 |

With three and six machines none failed at 5.0 or 5.3 s either, nor with three at 5.3 s and round trips of 400 ms. 5.5 s was built first. A real night then went on after 6.79 s, which left too little room under 7.

## Results

Simulated with default settings, 65,536 ranks on 1,024 machines and round trips of 2 ms, in one run each. The time is from the silence until every monitor is in the next epoch, with no traffic of an application.
The replacements start only at the report.

| lost machines | the questions stand for | reported, s | all go on, s |
|---|---|---|---|
| 1 | 5.5 s | 6.49 | 6.60 |
| 51 | 5.5 s | 6.46 | 7.03 |
| 51 | 5.3 s, as shipped | 6.27 | 6.86 |

The surviving night ran in netlab with default settings, without LTO, on three busy cores of a Zen 5. Spares waited, and hosts were cut off while it ran flat out.

| hosts x ranks, lost | runs | it goes on after, s | 99th-percentile step, ms | slowest step, s |
|---|---|---|---|---|
| 6 x 4, one, before | 1 | 9.56 | 49 | 9.63 |
| 6 x 4, each host in turn | 6 | 6.14 to 6.31 | 55 to 76 | 6.25 to 6.40 |
| 40 x 2, two | 2 | 7.31, 7.32 | 442, 488 | 7.84, 7.94 |

**Spares had to be prepared after all.** In one of the first three runs the night went on only after 8.72 s, having waited 2.3 s for them. By reading, the spares of a machine all speak to one member, and waited out its timeout if that was
on the lost machine. Now they ask others as soon as it is overdue. The table is with that change.

## What was not built

**Preparing the ballot, and fetching checkpoints, meanwhile.** The first ballot of a view is open from the start, and a member's promise travels with its finding. From the report to the agreement took 0.05 s in a real night, and the whole recovery of 65,536 simulated monitors 0.1 s.

**Counting only from the last heartbeat.** Then a member's own outage, followed by the machine's, would add up. The clock of the questions prevents that.
