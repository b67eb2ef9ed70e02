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

The survival seeds that had collapsed pass (1000008133, 1000023499, 1000026985, 1000027305 and 2000001653), and so did 5,000 fresh ones from 1000200001. The four cures
cost `sennit sim night --steps 10` nothing. These are its milliseconds on three seeds:

| | with them | without |
|---|---|---|
| `--ranks 64 --loss 1` | 100, 104, 102 | 109, 107, 103 |
| `--ranks 32 --per-host 2 --loss 30` | 116, 117, 120 | 126, 129, 130 |
| `--ranks 64 --gbit 1 --queue 64K` | 869, 859, 871 | 889, 868, 891 |

## Many ranks behind one link

Those cures bound what one process sends. With eight or more behind a slow tunnel, an all-to-all still lost two thirds of its packets for minutes, and gave peers up. There were three more causes.

| cause | cure |
|---|---|
| Grants that had blocked all others for a second were written off, which is meant for a sender that trickles. Under overload every sender does. Each second thus added a window to the load, and it was never taken back. | What is written off no longer makes room when it does arrive. Under overload a write-off waits for 8 s. |
| The rate contract protects a process, but a machine's processes share one link. With 32 of them, keepalives alone filled it. | While the link is overloaded, each process multiplies its gap by the number of its busy neighbours, up to one deadline. They are then asked by machines, as a hub is. |
| A deep queue drops nothing until it is 300 ms long, and by then eight windows of megabytes are granted. | The window shrinks by each byte that has queued for over 50 ms. |

`sennit sim all-to-all --ranks R --per-host P --size S`:

| R, P, S | network | before | now |
|---|---|---|---|
| 64, 8, 100K | `--tunnel-us 200` | 243 failures | none, in 40.6 s |
| 64, 8, 100K | `--real-machines` | thousands | none, in 11.5 s |
| 128, 32, 20K | `--real-machines` | thousands | none, in 15.2 s |
| 128, 32, 20K | `--tunnel-us 100` | thousands | none, in 35.7 s |
| 128, 8, 20K | `--tunnel-us 200` | hundreds | none, in 14.6 s |
| 64, 8, 100K | `--real-machines --tunnel-us 200` | thousands | **4,175** |

| what else was tried | result |
|---|---|
| First keepalives paid from the budget of probes; a trickle an eighth as large; only true answers earning probes | Loss stayed at 59 to 64%. My first guess, that keepalives kept the collapse up, was wrong for eight ranks: write-offs did. |
| Never taking a grant back | No change. |
| A wait for the write-off in proportion to the bytes in flight | The first one came while the window was still large. |
| The machine's gap at all times | Not built. Neighbours' proofs would then hide the fault of one port in every job of 32 ranks a machine. |
| Only one sign of overload | A long queue, loss behind a shorter one, and a spent budget of probes each left a row above failing. A starved process hears too little to measure a queue. |
| Ignoring a queue that is short beside the lateness of answers, as growth does | That lateness includes the queue, and three rows failed. |

The night is as fast as before, within the spread of three seeds, on those networks and with `--real-machines`. None of this has run on real machines.

## What is left

- **The last row.** Simulated neighbours talk over loopback, which opens every window to megabytes before the first remote packet. Those grants overflow the queue for over 3 s, and the tunnel
  then falls silent for 15. With empty messages between neighbours, as shared memory would leave them, it takes 25 s and nothing fails. This has since been [mended](overload.md).
- Nobody is given up, but the first row takes three times what its bytes need, and the rows with 32 ranks passed only narrowly.
- While a machine is overloaded, a fault of one port alone is reported late, as at a hub.
