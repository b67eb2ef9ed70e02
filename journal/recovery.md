# Surviving a failure

In eight hours on 1,000 machines one will fail. The library reported that within 10 s and the night then exited. The task was to let a
job go on: every survivor is told, all agree on who is gone, and they go on with replacements or without. ULFM was the model.

## Ending an epoch

| option | verdict |
|---|---|
| An epoch in every tag, as ULFM's context ids | Takes bits from the application, and does nothing for writes and atomics in flight, or for a send that nobody will match. |
| Epochs in the messaging layer | Every mechanism would have to know how to drop part of its state. |
| New endpoints on new ports | Clean, but 8,000 new addresses must be agreed on, and an old port can be given out again. |
| **New endpoints on the same ports, under a key derived from the epoch** | Chosen. Aborting the old one ends every kind of operation by a path that exists already, a written-off rank is shut out like a stranger, and a change of view is a few bytes. |

The core gained two small things, `Endpoint::abort` and `EndpointOptions::epoch`. The price is that sessions open afresh after a recovery.
At first the ports were closed and bound again; [epochs.md](epochs.md) says why they no longer are.

ULFM leaves revoking to the application, and needs five or six calls to get back to full size. Here a failure always revokes, and `recover` is
the one call. `finish` is the second, and cannot be done without: whether the job is over must be agreed like anything else.

## Noticing

A tree would notice a lost rack one level at a time, 8.5 s for each. So every member is watched by up to eight others at geometric
distances, and all the lost are missed together. A watch is only a receive that names its peer.

## Agreeing

Each change of view is one round of Paxos, in a star round the lowest live member. A tree would spare that member 8,000 small exchanges, but must be repaired
when its own nodes fail in mid-round, and recoveries are rare. There is one message, the sender's whole state, so a lost session needs no
reasoning about what was lost.

Losing members and admitting replacements are separate changes. A survivor thus hears at once that it is written off, and the quorum shrinks with
the job while it waits.

## The quorum, and the wrong guesses

A plain majority would leave a job of two stuck after one kill. The first guess was to leave ranks that have *certainly* exited out of the
count. That is wrong: a rank that is written off during a pause wakes after the job has ended, finds all the others gone, and goes on alone. The
rule that holds is in [crashes.md](crashes.md#minorities).

Under a one-way cut, one side's reset starts the other's deadline afresh (seed 9909). So a silent member is written off only
after a further fifth of the timeout, which is longer than the gap between keepalives. That made a silent machine cost 10.2 s in place of 8.5.

Of the next 75,000 seeds six failed, for two reasons. The same reset kept a rank from learning of a one-way cut within 10 s, so a reset now
revokes too. And a replacement that died as it was admitted could leave its port to its own successor, which then answered the watches
meant for it, for ever. A process now declares that whoever had its port before has exited.

The third guess was that a machine's kernel would report its killed processes promptly. It answers each other machine once a second, and of 33 such faults several took
the whole timeout. A replacement now tries its predecessor's port itself, over loopback, where there is no limit.

## Finding the job

The bootstrap server dies with machine 0. Every machine therefore keeps a contact point on the same port. A restarted machine knows only a dead address, and
has nobody to ask, so the job also calls on the machines of its vacant slots.

## Results

`bench/survive --faults 200 --gap 0.25 --step-bytes 100KB --seed 559670981` ran the night on 8 hosts of 3 ranks at 1% loss, on a machine that was
busy with other work. It finished after 193 recoveries with `wrong` 0. The times include starting the replacements. For pauses and partitions they
count from the end of the fault. An earlier run, before the last three changes above, also finished with `wrong` 0.

| fault | count | median | worst | worst in the earlier run |
|---|---|---|---|---|
| a rank killed | 77 | 0.24 s | 0.93 s | 0.70 s |
| a second killed during the recovery | 31 | 0.22 s | 0.53 s | 0.80 s |
| a machine's processes killed | 31 | 0.37 s | 2.50 s | 8.66 s |
| a machine silent, and replaced on another | 20 | 10.05 s | 10.46 s | 8.67 s |
| that, and a rank killed meanwhile | 7 | 10.04 s | 10.44 s | 8.63 s |
| a pause of 10 to 12 s | 10 | 0.36 s | 0.49 s | 2.68 s |
| a partition of 10 to 12 s | 14 | 0.69 s | 1.14 s | 1.10 s |
| a pause of under 5 s | 10 | no recovery | | |

Simulated, `sennit sim survival --runs 100000` had 61,527 recoveries among 2.4 million collectives, and no disagreement. One run, 18539, waited for
ever, through a fault of the model: its replacement gave up at its first inquiry, where a real one tries for two minutes. With that mended, the same 100,000 seeds were clean. In a tenth of the runs a
majority was lost to silence or pauses, and the job ended with `written_off`.

Without a fault, on an idle machine, 12 runs each with and without `--survive` in turn:

| hosts x ranks, network, steps | plain, mean and range | `--survive` | |
|---|---|---|---|
| 3 x 8, clean, 1,000 | 2.22 s (2.03 to 2.49) | 2.19 s (2.06 to 2.34) | -1.5% |
| 4 x 2, lossy, 800 | 2.63 s (2.39 to 3.08) | 2.65 s (2.40 to 2.92) | +0.6% |

Both differences are within the noise, which is 2 to 3% for such a mean.

## The hang at 8,000 ranks

On 64 real machines, a night of 8,000 recovered from one crash in 10 s, and then hung when 250 replacements came at once. The first guess was
inquiries, since the bootstrap servers were busy. But every replacement had the view within 5 s, and the servers were merely spinning between
cheap requests. The monitors' time went to merging reports that held no news. The cause below is inferred from that and from the code.

Every waiting member repeated its vote twice in a peer timeout, and every candidate its report 16 times, to up to 33 members. So the leader was
offered 2,300 reports a second, and sent 1,900. It read four in a run, and a run can cost a pass over all members. Once reports
come faster than they are read, each step of the agreement waits behind a longer queue than the last.

| change | before | after |
|---|---|---|
| Repeats are spaced by the number of senders, as in RTCP. Jobs of up to 1,024 with up to 32 vacancies keep their timing. | 2,300 a second at the leader | 300 |
| The receives grow with the contacts. | 4 reports for each run of the leader | 66 |
| A new candidate is no news to the other contacts. | a report to every candidate for each arrival | one report |
| A candidate that has the view inquires every 2 s. | up to 5,000 inquiries a second | 250 |
| Old suspicions are dismissed in one pass. | two searches for each | none |

These figures are calculated, and `membership_test.cpp` checks the first. The price is that a vote that is lost without its sender's knowing is
repeated only after 33 s in a job of 8,000. Forgetting refuted suspicions at a change of view would shorten reports too, but a member that had missed
the refutation would then accuse again, so they stay.

The hang itself was not reproduced. Killing 250 ranks on 6 cores of an overloaded machine gave, in single runs and without the third change:

| ranks | before | after |
|---|---|---|
| 500 | 22.8 s | 16.5 s |
| 1,000 | not recovered in 36 s | the same |

A second pair of runs of 500, with all changes and under more load, says nothing: neither version had started the job by the time of the kill, or 42 s later.

## Left undone

- A job that loses its majority to silence stops, and is not started again from a checkpoint on disk.
- A lasting cut between the leader and one member, which the others can both reach and no detour mends, holds a recovery up until it heals.
- A job of 8,000 has recovered from the loss of one rank only. The run that lost 250 hung, and has not been repeated since the changes above.
