# A gather whose root has a hundredth of a core

**The problem.** In `bench/run gather`, 1,000 polling ranks on four cores gave no result in 130 s, and on 17 cores an older version took 167 s where `tcp;ofi_rxm` took 28.
The smallest size that shows it is 256 ranks on one core, or 512 on four. All figures here are from `lossy` with `--yield`, on a virtual machine whose other cores were busy.

## The cause

**The root is short of processor time, and nothing else.** Its step takes about 1 ms of that for each sender, where `tcp;ofi_rxm`'s takes 0.3 to 0.6. With 512 ranks on four cores it gets 20 to 35 ms in a second.
Yielding does not give it more. Linux shares the cores equally among sessions, each netlab host's launcher has its own, and pollers that yield use their session's share up among themselves.

**Keepalives cost the same in each second, however little the process has.** A machine allowed 400 spot checks a second, and 400 questions from sessions that wait for a grant. A send takes about 25 µs here.
In one step among 512 ranks the root sent 12,886 packets. Of those, 4,997 were its own questions, and some 3,000 more were probably answers. So it needs about 10 ms in each second before it moves any data.
As its share nears that, the time of a step grows without bound. The rule that spares a process which is *behind* did not apply, since that needs packets to wait for 0.6 s, and these waited for tens of milliseconds.

**It also reads most messages twice.** A message of up to 256 KiB travels at once. The root has room for 6 MiB of them, drops the rest, and asks for them again when it posts their receives. It took in 69 MB for 42 MB of messages.

## The options

| | result |
|---|---|
| **Chosen:** the gap between two such questions is at least the time for which answers wait, times the machines that ask. So about one waits at the root at a time. | See below. |
| A poll after an absence leaves the progress thread asleep on the sockets. The threads of idle ranks had taken half of all processor time, in waking after each yield. | Steps of 6.9 and 8.5 s, against 4.6 and 6.2 without it, for 256 ranks on four cores. What is saved goes to other pollers. |
| An idle poll sleeps for 4 or 16 times as long as its core was taken, if that was over 1 ms. | Steps of 4 to 18 s, as before. Once some sleep, the others' turns come quickly, and they spin. |
| An idle poll sleeps whenever its core is wanted. | Not built. An MPI that polls its own shared memory in the same loop would stall for each message. |
| `SENNIT_EAGER_BYTES=4K`, as a bound on what reading each message once could gain | The root needs 410 to 444 ms for 511 senders, against 514 to 525. Not built, since a sender cannot know in time. |

The two that lost are commits 483a9263 and 89d567c8. These are the slower of two steps, in seconds, for 256 ranks on one core. Old and new ran side by side, on a core each.

| before | now | `tcp;ofi_rxm` |
|---|---|---|
| 34.0, 23.1, 40.9 | 19.8, 13.1, 14.0 | 8.5 |

Among 512 ranks on four cores the root's own questions fell from 4,997 to about 550, and its packets to about 7,500. Its steps took 28 s, against 16 and 30 before, so no gain shows there. The root's share of a core differs threefold from step to step.

**The cost** is that a fault of one idle pair of ports is found later while keepalives wait, as [the promise](../docs/promises.md#what-p4-needs) allows under overload. A question that has gone unanswered is repeated as before.
At first nothing but the timeout bounded the gap. Then [a load whose workers waited up to 4 s for a core](checking-features.md#the-last-runs) had 96 late errors, and this rule may have had a part in them.
So the pace now never falls below a tenth, or 40 questions a second. The figures above are from before that. One run with it took 10.5 s, and the load has not been run with it.

**The aim is missed.** Sennit is still 1.5 to 2.3 times slower than `tcp;ofi_rxm` here, whose kernel does much of the root's work in the senders' time. 1,000 ranks were not run again.

## The simulated gather at a slow root

That is another matter, and unchanged: 7,999 strangers at 100 µs a packet take 10.7 s before and 10.9 after. The root's link is the bottleneck, and carries 12.6 packets for each sender. At 50 µs it carries 11.2.
Some 16,000 keepalives and heartbeats are sent in all, which with their answers could be up to a third of those packets. 1,000 machines that ask every 1.4 s need about 7,500 exchanges, so most of [the regression](machine-link.md#results) is the link's price.
