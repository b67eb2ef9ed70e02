# When most packets are lost, the load must fall

All figures are simulated.

**The problem.** About 3 in 8,000 combined survival seeds gave live peers up in every epoch. All had tunnels that take 200 µs for a packet, in
or out, and large collectives. A plain `sennit sim all-to-all --ranks 24 --per-host 3 --size 1M --tunnel-us 200` did the same. A host that sends
more than its tunnel carries has no room left to receive, so it hears nothing. Counters for each second showed 37,000 packets sent and
1,800 received, with no decline, until the deadline of 8.5 s.

## Four reasons why the load did not fall

| cause | how it showed | cure |
|---|---|---|
| Retransmissions need no grant, and one ACK can report a whole window as lost. | They were 27,000 of the 37,000. | `RetransmissionBudget`: an endpoint repeats at most twice what it delivers, and one packet for each answer. |
| Every session probes at its own pace, which the rate contract bounds for the peer's sake and not for ours. | With eight ranks on a host, keepalives were a third to a half of all packets. | An endpoint's probes and retries share one budget, which answers fill. |
| The window is reduced once for each window that *arrives*. | It was cut from 1.5 MB to 770 KB, and stayed there for all of the 5 s that we watched. | Lost packets count towards that window too. |
| A grant that is taken back goes to another sender, so silence raised the load. | Hundreds a second, with no sender paused. | During a recovery the window shrinks by as much. |

All four are one rule, Jacobson's conservation of packets: only a packet that has left the network makes room for another.

## What was tried

| | result |
|---|---|
| Only the budget of probes, and lost packets counted | The all-to-all above still failed. One of 100 KB took 3.5 s, against 9.4 s without that budget. |
| A retransmission budget for each session, which starts empty | It cured the seeds, but the night at 30% loss took 109 ms and not 69: short flights have no deliveries to pay with. |
| The same, with each byte's first retransmission free; or with two bytes for each one delivered | Seed 1000008133 still collapsed. That was before the fourth cure. |
| One budget for the endpoint, which starts full, and gains one byte for each one delivered | Fault seed 1000000000762 loses 51% of its packets at random, and became too slow. |
| **The same with two bytes** | Chosen. Random loss of under two thirds does not keep it empty. |
| No new data while losses wait for the budget | No clear gain. |
| Lowering grants that are out when the window falls | No gain: a host that hears nothing does not hear that either. |
| No new data after a probe timeout without an answer | No gain: a grant is in the socket before the timer fires. |

The first guess, that the overflow was being learned as random loss, was wrong: the estimate stayed near 1%.

## Results

RESULTS

## What is left

- The load falls slowly. Most packets are lost for about five seconds while grants from slow start are used up, and the all-to-all then loses about a third.
- Eight ranks behind such a tunnel still give peers up in `all-to-all --ranks 64 --per-host 8 --size 100K --tunnel-us 200`. Their first keepalives alone,
  which no budget covers, take over half of what it carries. That run also fails with `--real-machines`, whose tunnels fall silent after 3 s of overflow.
  Nothing bounds what all the processes of a machine send together, and that is the likely next step.
