# Heavy random loss was taken for a full queue

**The problem.** In `sennit chaos trials --seed 389891 lossy`, which loses 30% of all packets, reads between healthy peers took over 5 s on busy cores.

Each endpoint was made to print its state four times a second. Nothing stood still. The slow read waited behind 3 MB of earlier replies, which came at 0.5 MB/s,
because the receiver's window was 20 to 40 KB and a round trip on those cores took milliseconds. The window was reduced about once in 500 packets, though no queue ever overflowed.

Wrong guesses were the pacer, its limit for policers, and the budget of probes. The pacer is reduced by the same false signal, but it had room to spare, and no limit was set.

## The cause

`LossClassifier` compares the loss among packets that met a queue with that among the others. Both should have been 30%. Three receivers recorded 25 to 26% without a queue, and 28 to 36% with one.

- A burst makes a queue of its own, and has one timestamp. The more of it is lost, the later in it the next arrival stands, and the likelier that is to count as delayed. So the class of a gap depended on the gap.
- A lone packet seldom meets a queue. Its arrival was counted, but its loss was not if the probe timeout repaired it, since that leaves no gap.

The test looks for ten points more than the path's own loss, so a bias of five takes all its margin.

## The changes

They apply only while the estimate of random loss is over 2%, or over 10% for the second.

| change | packets between false alarms, replayed from three recorded receivers | the longest wait of an access, s | before, in the same minutes |
|---|---|---|---|
| none | 600 to 900 | | |
| The run before says whether there is a queue, so the class cannot depend on the gap. | 2,800 to 6,800 | 3.0, 3.4 | 4.5, 6.2 |
| And three times the evidence, as at light loss. A second alarm needs only a third of that. | 23,000 to 83,000 | 1.3, 2.0 | 3.8, 4.5 |
| And a repaired tail counts as a loss. | not recorded | 1.7, 1.7 | 2.8, 3.9 |

The waits are of four trials side by side on four cores, two old and two new. With the first two changes, the estimate on busy cores was still 21 to 25%, and the window 30 to 360 KB.
With the third it is 28 to 30%, and the window mostly over 500 KB. The longest waits that remain fall in the first seconds of the trial.

More evidence alone gave 2,000 to 4,400 packets in the replay. Looking for a larger rise, of ten points plus the path's own loss, gave 10,000 to 25,000 with it, but would not notice an overflow that drops a sixth of the packets.

Simulated, as goodput in per cent:

| `sennit sim incast` | before | after |
|---|---|---|
| `--senders 6 --size 16m --loss 30 --round-trip-us 1000 --queue 4M`, six seeds | 21 to 35, mean 28 | 30 to 57, mean 46 |
| `--senders 1 --size 32m --loss 30`, two seeds | 78, 80 | 84, 86 |
| `--size 256k --loss 30`, with the drops at the switch | 86, 87; 1.0% | 86, 88; 1.3 to 1.5% |
| `--size 256k --loss 5` | 96, 97 | 96, 96 |
| the dense incast and the trunk of [pacing.md](pacing.md) | 97 and 96 | the same |

The first is now a test.
