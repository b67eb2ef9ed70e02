# At a hub, a fault of one port that meets other trouble is reported after more than 10 s

**Fixed** by [the machine link](../machine-link.md). The rest of this page is from before that. This is what [the fix for a blocked port](hub_error_is_late.md) leaves. If the hub or the process's machine is overloaded, or answers are late, or the neighbours' proofs stop for 2.8 s, those proofs count for two gaps as before.
The error then comes at that time, or 9.75 s into the next calm. A hub of 8,000 that also waits for its peers is never calm from about 100 µs a packet.

Smaller jobs have had it since [a slow root is spared](slow_root_is_given_up.md), because a process that is far behind becomes a hub: `sennit sim hub --waiters 200 --core-wait-ms 400 --fault ports --fault-ms 60000` reports neither of its two blocked ports in time.
That was kept, since without the wider gap a slow process with 100 peers is given up by all of them.

**Cause.** Only a packet to and from that port can show that it works. In 10 s that is 16,000 packets for 8,000 peers, with no retry, and a hub that is overloaded does not have them to spare.
And a process whose one question is lost just before its whole machine is cut off for 5 s sees exactly what it would see had its port been blocked first. At 1% loss some process of 8,000 is always in that position.

**Attempts.** Counting from a process's own proof regardless is in the table of that page: one outage of 4.9 s then fails nearly the whole job, which is worse than a late error.
Where the simulator's fault runs with hubs were changed to cut single pairs, the error was late in 200 of 10,000 seeds before the fix, and in 130 with it.
Ignoring the machine's overload gave 79, but nearly doubled the waiters that a hub at 200 µs loses in a pause. Ignoring a silence for which nobody had vouched gave 117, but a first gather at 150 µs then lost 637 messages and not 8.

**Test.** The scenario `hub_error_is_late_amid_trouble`.
