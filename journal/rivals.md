# Making the rivals as fast as they can be

A win over a badly configured rival is worth nothing, so each was tuned on the night before Sennit was. All figures are
seconds for 4 hosts x 2 ranks, the median of 3 interleaved runs, on a shared 32-core virtual machine that was busy with
other work: differences under 15% mean little. Open MPI 4.1.4, UCX 1.13, libfabric 1.17. A row is repeated by, say,

    bench/run compare -c mpi-tcp mpi-tcp:OMPI_MCA_btl_tcp_eager_limit=65536:tcp=bbr -n clean lossy -r 3 --steps 100

## TCP's congestion control matters more than any library setting

This was not expected. The machine's default is BBR, where most distributions have CUBIC, and neither wins everywhere.

| network | rival | steps | CUBIC | BBR |
|---|---|---|---|---|
| clean | Open MPI, TCP | 100 | **0.117** | 0.127 |
| wire | Open MPI, TCP | 60 | 0.229 | 0.216 |
| wire | Open MPI, UCX | 60 | **0.317** | 0.408 |
| shallow | Open MPI, TCP | 60 | **1.17**, 0.6% dropped | 1.88, 10.6% dropped |
| reorder | `tcp;ofi_rxm` | 40 | **0.445** | 0.516 |
| 0.1% loss | `tcp;ofi_rxm` | 40 | **0.322** | 0.354 |
| lossy (1%) | Open MPI, TCP | 100 | 1.74 | **1.65** |
| 5% loss | `tcp;ofi_rxm` | 40 | 4.15 | **1.21** |
| bad-link | `tcp;ofi_rxm` | 40 | 3.29 | **0.960** |
| rtt-1ms | `tcp;ofi_rxm` | 40 | 0.620 | **0.470** |

So "tuned" in `bench/run compare` is the 1 ms least retransmit timeout together with the better algorithm for that network.
That favours the rivals: a real cluster must choose one, and Sennit runs everywhere with its defaults. With the machine's
default alone, Sennit would have been handed a factor of 1.6 on `shallow`. `quickack 1` changed nothing (0.121 and 1.78 on
`clean` and `lossy`). "Stock" is whatever the machine has.

## Open MPI over TCP and shared memory

`ob1` with `vader` and `tcp`, and `osc/pt2pt`, since the TCP component has no atomics for `osc/rdma`.

| | clean, 100 steps | lossy, 100 | wire, 60 | shallow with CUBIC, 60 |
|---|---|---|---|---|
| defaults | 0.136 | 1.52 | 0.284 | 1.18 |
| **eager limit 1 MiB**, so that faces need no rendezvous | 0.127 | 1.65 | 0.216 | 1.17 |
| and a 128 KiB one-sided buffer | 0.129 | 1.58 | | 1.19 |
| and fetches finished by flush, not by request | 0.130 | 1.53 | | |

MPI has no request that completes when a write has landed; only `MPI_Win_flush` says so, and it blocks. The back end
puts at once, and flushes only when no fetch is pending that could lead to another write.

## Open MPI over UCX

| | clean, 100 steps | lossy, 100 |
|---|---|---|
| defaults, `MPI_Rget` and `MPI_Rget_accumulate` (one run) | 0.374 | 3.48 |
| `MPI_Get`, `MPI_Fetch_and_op` and a flush | 0.270 | 2.57 |
| and TCP segments of 256 KiB, not 8 | 0.198 | 2.39 |
| **and no rendezvous** | 0.195 | 2.21 |
| `osc/pt2pt` in place of `osc/ucx` | hangs | hangs |

`UCX_TCP_PUT_ENABLE=n` changed nothing (0.416 against 0.408 on `wire`).

## libfabric

One thread, manual progress, `FI_THREAD_DOMAIN`, completions read 64 at a time, small sends injected.

| 100 steps | clean | wire | lossy |
|---|---|---|---|
| `tcp;ofi_rxm`, defaults | 0.141 | 0.509 | 1.66 |
| eager limit 1 MiB | 0.153 | 0.455 | 1.71 |
| and 32 completions for each progress call | 0.148 | 0.403 | 1.68 |
| and a 64 KiB prefetch buffer instead | 0.150 | 0.402 | 1.53 |
| **buffers of 128 KiB** | 0.130 | 0.387 | 1.73 |
| `net;ofi_rxm` | 0.157 | 0.475 | 1.98 |

`tcp;ofi_rxm` from libfabric's main branch (af8ddbe92) was level with 1.17's in single runs of 30 steps: 0.037 against
0.038 on `clean`, 0.49 against 0.52 on `lossy`. Any other build is chosen by `ofi-rxm:LD_LIBRARY_PATH=...`.

`udp;ofi_rxd` does not finish the night. 1.17 crashes once there are atomics. Main runs `--pattern chain`, and the night
with steps of 8 KB, but hangs with steps of 100 KB or more; with `FI_OFI_RXD_MAX_UNACKED=32` it crashes. The back end is
unlikely to be the cause, since the same code is right on three other providers. Both versions run `--pattern all-to-all`,
at 23 to 25 ms a step on `clean`.

## What is fair to whom

- Rivals connect on first use, and under loss a lost SYN costs a second. Ten untimed steps keep that out of the figures.
- Rivals' sends complete when the buffer is free. Sennit's back end uses `send`, never `inject`, and waits for the match.
- Rivals spin while they wait, which is their fastest way, so their CPU per GB is their wall time over again.
- No rank is pinned, for anyone.

## Delay without netem

The kernel here has neither netem nor an nftables `queue`. `netlab delay` sends chosen packets on a detour from the
switch port's egress through a tap, where `bench/delay_line.cpp` holds them. The packets that are not chosen never leave
the kernel, so `reorder` costs little. In `rtt-1ms` every packet passes through one thread for each port, which adds CPU
time that no contender is charged for, and some delay under load.
