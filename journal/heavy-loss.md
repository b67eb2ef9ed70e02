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

## When the loss begins, and when every packet is late

With five busy processes for each core, `sennit chaos --seed 1 --hosts 3 --faults 12 --gap 3 --rate 2000` still had accesses that waited over 10 s, behind transfers at 0.3 MB/s. Traces of the receivers showed four causes.

- The estimate of random loss covered at least 1,024 packets. When 30% of loss set in, the window reached its floor long before the estimate had risen, and at that floor 1,024 packets take seconds.
  A second test now finds the rise in about 25 packets, and slow start begins again.
- Several small packets that are lost in a row leave a gap of one. Small messages thus taught 22%, and bulk at 30% then looked like an overflow. Such a gap now counts as its expected length.
- For some receivers four packets in five were over 100 µs late, so there was hardly anything to learn from. [`LastingLoss`](../src/reliable/congestion/lasting_loss.hpp) covers that.
- The pacer let a process that had waited for its core catch up by one window only, which can be less than a packet. It may now catch up on the least rate.

Each row is of runs side by side on four cores, with ten or fourteen busy loops. Rows cannot be compared with each other, since the machine's load changed.

| change | the longest wait of an access, s | without it | the median window under loss, KB | without it |
|---|---|---|---|---|
| the first two, with a cruder test for the rise | 3.4, 3.9 | 4.7, 7.0 | 485 | 20 |
| the first two and the fourth | 5.0, 13.7 | 4.9, 13.3 | 299 | 19 |
| not kept: delays are jitter while the pacer's window is at its floor, which it seldom was | 2.9, 4.9, 7.7 | 2.4, 2.8, 8.5 | 419 | 508 |
| not kept: each alarm shortens the estimate's memory | 3.0, 5.2, 9.3 | 3.5, 5.0, 7.5 | 276 | 340 |
| **all four** | 3.4, 4.2, 4.4 | 9.0, 10.8, 14.1 | 321 | 12 |

Simulated, `incast --size 64k --loss 30` went from between 69 and 79% of goodput to between 75 and 83% on three seeds, and its drops from 1.2% to between 1.7 and 2.2%.

That version overestimated the loss of lone packets, as 43%, and an incast that followed then kept its queue full. With `--senders 7992 --receivers 8 --per-host 8` it dropped 6 to 23%, where it had dropped 3.3%.
Now only a gap that new data follows counts as more than one packet, and the estimate makes no jump in an incast. That incast gets 88 to 94% and drops 3.5 to 4.9%. The one with a single receiver gets 57 to 79% on four seeds,
where it had 68 to 84% before all these changes. The switches are in 6bf938f7.
