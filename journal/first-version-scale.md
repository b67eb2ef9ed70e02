# The first version at scale

This was the page on scale at cb1e891, with the targets of that time. [The present figures](../docs/scale.md) replace it.

Per-peer state, incast and the flood of early messages each have a scenario that anyone can run. Each also runs under
the naive policy (`--naive`: a fixed window of 128 packets for every peer, one fixed 200 ms timer, no bound on
buffering), to show that the scenario does break something.

## Simulated

**Every figure in this section is simulated**: the shipped protocol code with default settings, on the model that
[simulator.md](../docs/simulator.md) describes. Links run at 10 Gbit/s, with a 50 µs round trip and 128 KB at each switch port.
They were taken at commit 55537e4, with one network seed, unless another is named. Every command takes `--json`.

### State

One process talks to N others. Memory is the heap that the library holds for that process: the largest of about 15
samples while everyone sends it 4 KB, and it them, in one instant. Code, stacks and shared-memory rings are not in it.

| `sennit sim peers --loss 1` | | target |
|---|---|---|
| a contacted, idle peer | 102 to 106 B | 128 B |
| turns of the progress loop in an idle minute | 0 | |
| liveness traffic, with a receive posted for each of 8,000 peers | 0.12% of the link | 1% |
| 8,000 active | 12.8 MiB | 32 MiB |
| 8,000 active, `--size 256k` | 15.1 MiB | 32 MiB |
| the same, `--naive --naive-timeout-ms 20` (at b8ddd7e) | 1,340 MiB | |
| `--peers 100000 --any-source` | 34.6 MiB | 48 MiB |
| `--peers 100000`, receives that name their peer | 43.6 MiB | 48 MiB |

In the last row only 32,768 receives fit the queue, so two thirds of the messages come early. Nearly every peer then has
something under way, and its state is folded while it waits: see [journal/busy-peers.md](busy-peers.md).

### Whole clusters

| | virtual time | packets for each process and step | the simulator took |
|---|---|---|---|
| `sennit sim night --ranks 512 --steps 50 --threads 2` | 553 ms; steps 8.3 ms median, 35.9 ms at most | 1,118 | 106 s |
| `sennit sim night --ranks 8000 --steps 50 --threads 8 --seed 2 --network-seed 2` (403 GB) | 643 ms; steps 9.7 ms median, 41.0 ms at most | 1,140 | **8 min 48 s**, 27 GiB |
| the same with the default seeds, at ad7c0f2 | 644 ms; steps 9.6 ms median, 41.4 ms at most | 1,148 | 7 min 20 s, 27 GiB |
| and with `--threads 32`, at 55537e4 | 1,063 ms; steps 10.0 ms median, 58.9 ms at most | 1,154 | 3 min 19 s, 27 GiB |
| `sennit sim all-to-all --ranks 8000 --threads 8` (64 million messages of 64 B, all first contacts; at b8ddd7e) | 37.7 ms | | 10 min, 19.1 GiB |

The first two rows are at 4f3d9b1. The night moves and checks every byte. At 8,000 ranks its busiest ports need 405 ms;
[journal/gathers.md](gathers.md) tells why it had taken 1,063, and what happens to the gather when hosts are slow.
The run with 32 threads, made once, had 32 idle cores (AMD EPYC) and meets the target of 5 minutes; **eight busy cores do
not**. Packets for each process grow by 2.0% from 512 to 8,000 processes (target: 20%). The all-to-all is within its 30
minutes and 20 GiB.

### Incast

Every sender sends one message in the same instant, timed to the last completion. Goodput is measured against the UDP
payload that the link can carry, so Sennit's own headers count against it. *Machine* is
`--senders 7992 --receivers 8 --per-host 8`. No sender starved and no peer was declared dead in any run of Sennit's own policy.
This section is at 4f3d9b1, but for the naive policy.

| `sennit sim incast` | `--size` | open sessions | `--first-contact` | `--loss 30` | `--naive` |
|---|---|---|---|---|---|
| 999 to one | 4k | 1.15 × the ideal time | 3.0 × | | 404 × |
| | 64k | 97% goodput, 0.2% drops | 95%, 1.9% | 78% | 1.0%, 88% |
| | 1m | 97%, 0.01% | 97%, 0.4% | 81% | 0.7%, 80%; 19 sends fail |
| machine | 4k | 1.15 × | 1.3 × | | |
| | 64k | 96%, 1.8% | 95%, 13% | 93% | 0.3%, 92%; 1,348 sends fail |
| | 1m | 96%, 0.3% | **82%, 59%** | 94% | |

The targets, on open sessions, are 2 ×, 90% with under 3% drops, and 70% of what the lossy link can still carry. At 30%
loss with 64 KB the unluckiest sender decides; 30 seeds (`--network-seed` 301 to 330) gave 73% to 81%, but on code just
before, **two of 90 missed, with 69%**. With a 1 ms timer the naive policy keeps 76%
goodput at 64 KB, but drops 95% of its packets.

With the bottleneck in mid-network (target: 85%):

| `sennit sim incast --size 1m` | goodput | drops |
|---|---|---|
| `--trunk-gbit 2` (999 senders, one receiver) | 97% | 0.01% |
| `--trunk-gbit 2 --senders 1 --size 256m` | 98% | 0.06% |
| `--trunk-gbit 10 --senders 64 --receivers 8` | 96% | 2.2% |
| `--trunk-gbit 10 --senders 256 --receivers 64` | 88%; **84.6%** on code just before | 34% |
| `--trunk-gbit 10 --senders 512 --receivers 512` | 88%; **84%** at 23985f5 | 60% |

No receiver's budget goes below six packets, so dozens of receivers behind one trunk overfill its queue. The trunk stays
busy, but other traffic on it would suffer. [journal/incast.md](incast.md) compares the alternatives.

### Flood

100 senders offer their messages to a receiver that posts nothing for 30 s. In both runs nobody was declared dead, and
everything then arrived in order, at about 9 Gbit/s.

| `sennit sim flood` | receiver | each sender | |
|---|---|---|---|
| 10 million of 4 KB | 11.3 MiB | 5.2 MiB | each sender is told to try again after 32,768 |
| `--messages 10000 --size 8m` | 8.0 MiB | 0.3 MiB | all are accepted, and wait at their senders |
| `--naive --messages 1000000` (a tenth; at b8ddd7e) | 4,137 MiB | 1.8 MiB | |
| `--naive --messages 400 --size 8m` (a 25th) | 3,215 MiB | 0.3 MiB | |

## Between real processes

`sennit bench peers`, `incast` and `flood` run as the ranks of a job, on netlab or on a cluster, and take `--json`. They
check every byte, and exit with a failure if an operation fails, anything is wrong or a live peer is given up.
`bench/run scale` (as root) runs all that follows. The machine had 32 cores and a load of 60 to 180 from other work.

Memory is the process's peak resident size from the kernel, less what it had before it joined and its own buffers. It
includes the job's two endpoints beside the one that is measured. `its_own_MiB` divides shared pages among their users.

```text
sennit bench peers --hubs 4                                  # one rank on each of 4 machines deals with all the others
sennit bench incast --senders 8,999 --sizes 1M --volume 1G   # senders are spread, one to a machine first
sennit bench flood --messages 10000000 --size 4K
```

### State

`bench/run scale peers`: one hub, and 8,000 real endpoints in 32 processes. Three runs on each network.

| | `wire` | `lossy` (1%) | target |
|---|---|---|---|
| an idle peer: growth of resident memory from 2,000 peers to 8,000 | 112, 113, 115 B | 122, 125, **128.3** B | 128 B |
| latency among them, against a twin with one peer, in turns | -2.1% to +0.6% | -1.5% to +1.8% | 5% |
| CPU while idle (the last run: in the others the benchmark's own signals woke it) | 0.013% | 0.014% | 0.1% |
| all exchange 8 B, 4 KB and 32 KB with the hub at once | 19.7 to 20.8 MiB | 19.6 to 20.7 MiB | 32 MiB |

Nobody was given up, nor with `SENNIT_SOCKET_BYTES=208K` at the hub. It is not frugal, though. Messages that fit one packet
need no grant, so 8,000 at once overflow the hub's socket, and a quarter to two fifths of all packets are then repeats.

### Incast

`bench/run scale --realtime incast`: 999 processes on 125 hosts send one message each to another host, on `shallow`. The
figures are payload as a share of the port's 1 Gbit/s, of which headers leave 95.6%: the median of three rounds, and the
worst. The clock starts before the signal to send, which is much of the time at 4 KB. Nobody was given up.

| target: 85% | 4 KB | 64 KB | 1 MiB | repeats at 1 MiB |
|---|---|---|---|---|
| Sennit | 72 (70) | 94 (94) | 93 (92) | 0.3% |
| with a stock 208 KB socket buffer | 52 (43) | 92 (90) | 94 (94) | 0.05% |
| with a `direct` receiver | 65 (23) | 91 (91) | 94 (94) | 0.1% |
| to 8 receivers on that host | 54 (52) | 91 (91) | 94 (94) | 0.7% |
| first contact | 39 (27) | 93 (92) | 94 (93) | 0.2% |
| plain TCP, 1 ms timer, CUBIC | 41 (39) | 91 (90) | 91 (91) | 6.5% |
| the same with BBR | 39 (33) | 17 (16) | 69 (63) | 14% |
| CUBIC, first contact | 3 (3) | 45 (25) | 89 (89) | 6.1% |

`--realtime` gives the receiver's host priority, for TCP too, as if it had its own cores. **Without that the target is
missed on this busy machine**: 59% to 73% at 64 KB, and 77% to 91% with larger messages (worst round: 39%; first contact:
42% and 53%), where CUBIC kept 89% and 92%. Grants come from the receiving process, so the link idles when that waits for
a core for longer than the queue lasts, a millisecond. TCP's acknowledgements come from the kernel.

One run without priority on the machine when it was idle, at `2a20d90`, gave 86% at 64 KB and 94% at 1 MiB; with the stock
buffer 85% and 94%; and with a `direct` receiver **75%** and 93%. At 4 KB it gave only 30%, 19% and 8%, with 1,008 processes
waking on 32 cores. It was stopped before TCP's turn. At 4f3d9b1, without priority and at a load of about 20, 4 KB, 64 KB
and 1 MiB gave 24%, **78%** and 88%, and at first contact 12%, **63%** and 88%.

`bench/run scale sharing`: one Sennit flow and one kernel CUBIC flow into one port. Each should keep 30%. The shares are of
the bytes that each host sent, so they include what the port then dropped.

| queue | 128 KB | 512 KB | 2 MB |
|---|---|---|---|
| Sennit, CUBIC | 47%, 53% | 52%, 44% | 53%, 45% |

### Flood

`bench/run scale flood`: 100 senders, and a receiver that posts nothing for 30 s. Nobody was given up, and everything then
arrived in order. The target is 32 MiB.

| | receiver | largest sender | told to try again | drained in |
|---|---|---|---|---|
| udp, 10 million of 4 KB | 13.3 MiB | 7.0 MiB | 252,555 times | 141 s |
| udp, 10,000 of 8 MiB | 9.4 MiB | 1.8 MiB | all fit the queue | 35 s |
| shm, 10 million of 4 KB | 24.7 MiB | 7.2 MiB | 1,092,172 times | 43 s |
| shm, 10,000 of 8 MiB | 19.3 MiB | 2.1 MiB | all fit the queue | 48 s |

20,000 `MPI_Isend`s, a barrier and then the receives, last message first, is a test: `tests/bindings/libfabric/programs/deep_queue.py`.

### Matching

A million entries against a thousand, for each message, through whole endpoints and with an ignore bit. The target is 3.
`build/bin/micro-messaging --benchmark_filter='matching<Endpoints'`, medians of 5 and 3 runs:

| | early, reverse | posted, reverse | early, random | posted, random |
|---|---|---|---|---|
| shm | 1.8 | 2.2 | **3.5: missed** | **3.6: missed** |
| `SENNIT_PROVIDERS=udp` | 1.5 | 1.4 | 1.6 | 2.0 |

[journal/scale.md](scale.md) tells what these runs found.
