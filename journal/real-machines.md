# What real machines showed

The machines were virtual, with one core and 4 GB each, 8 ranks on each, a round trip of 1.1 ms and an MTU of 1500.
Traffic went through a tunnel process that shares the core. Their speed drifted by a quarter within minutes, so only
figures taken one after another compare. [docs/performance.md](first-version-speed.md#real-machines) has the
results and the commands.

## The first job never joined

Each machine had two networks, and the default route led to the one on which they could not reach each other. A job now
takes the interface by which the kernel would reach the rendezvous (`22cd07c`). The benchmarks that open endpoints of
their own then failed the same way (`fca9452`). netlab's hosts have one interface, so nothing had shown it. The test
adds a second; the simulator has no interfaces.

## 117,000 probes, and not one loss

The first slice on 8 machines sent 2.07 million packets, of which 117,000 were probes and as many their answers. A rank
answers within a millisecond or after a hundred, as it gets the core. The round trip leaves that time out on purpose.
Trials by hand, as the median step of 20, one run each, every column adding to the one before:

| as it was | timers wait 100 ms more | no spinning | links kept 2 s | acknowledgements wait 30 ms | first budget 2 MB |
|---|---|---|---|---|---|
| 228 ms | 186 | 173 | 165 | 151 | 145 |

No spinning alone gave 277 ms. I had guessed that spinning was the main cost, since it leads the profile. But it fills
time in which a machine waits for the slowest, which is rank 0's. It doubles `cpu_s` and costs about 5% of the step, so
it stays.

`Lag` (`772739e`) follows a high percentile of the time to an answer. Beyond 5 ms, timers wait that much longer, and
links are kept for eight times as long, so that a standing grant lasts to the next step. Below 5 ms it does nothing.
Probes fell to 5,000, grants from 50,000 to 24,000, and the median step from 229-232 ms to 181-189. Later
acknowledgements were not kept: on top of `Lag` they saved 1.3% of the packets.

On netlab it changes nothing that can be measured. 200 steps on `lossy`, 4x2, 12 interleaved runs on a loaded machine,
took 0.392 s (0.353-0.479) with it and 0.411 (0.356-0.457) without. An earlier look of 3 runs had it slower there (0.61
against 0.41), and level on `clean` and `shallow`.

Under 1% loss a late probe costs time too. With one answer in 2, 5 and 17 allowed to be late, steps took 296, 277 and
341 ms. It is one in 5.

In the simulator, `sennit sim night --ranks 64 --steps 30 --core-wait-ms 40 --round-trip-us 1000 --queue 4M` has 0.67%
of probes without `Lag` and 0.08% with it. Its time is the same, as simulated packets cost no shared core. By then
timers also allowed for the mean time that a peer holds an answer ([tail-loss.md](tail-loss.md)); the two were not
measured apart on real machines.

## Every loss looked like a full queue

Delays vary so much there that nearly every packet seemed to have met a queue. So 1% of random loss cut budgets 566
times in 23 steps. Ignoring delays below a quarter of the lag left 49 cuts and a quarter of the grants; the time stayed
within the noise. At first the same test also let budgets grow quickly. That was wrong: without any loss of the
network's, rank 0's socket then dropped 3,300-4,600 packets in a slice, which took 13.3-14.6 s. Now only the overflow
detector ignores those delays, up to half of the lag (`ee7c366`).

## Paths that do not open

With more than 256 machines in the cluster, tunnels open on demand. The simulator's `--path-setup-ms` holds first
packets: 4 s each way fails nothing, and 5 s each way passes the deadline, as it must.

In a cluster of 378, all six jobs on 248-250 machines with default settings failed with `peer_unreachable`. I suspected
the handshake. But a plain TCP connection between the same two machines got no answer either. Trying all pairs showed 3
of 248 machines each unable to reach 13 to 40 others, and a minute later it was other machines. The library did what P4
demands, so nothing was changed. With `SENNIT_PEER_TIMEOUT=120s` and eight suspects left out, 242 machines finished with
`wrong` 0: the median step was 457 ms, and the slowest 27 s. Another such run was stopped after 110 s without having
finished 10 steps.

I blamed the tunnels that open on demand, and that was wrong. In a later cluster of 64, whose tunnels open in advance, two
machines were out of reach of most others for over five minutes. At 256, a plain UDP ping between all pairs found 165
broken, and leaving out 9 machines removed them all. The other 247 then ran the night with default settings. Twenty
minutes after the last machines were added, every path worked. **Survey the paths before blaming the library**, and before paying
for a large run.

## The climb to 1,000

Three requests for 250 machines at once found none. Adding them to a running cluster worked, at about 20 a minute, so the
last 744 took 40 minutes and cost 560 core-hours before anything ran. That left 11 minutes of the 1,200 core-hours that
there were; 1,184 were spent in all. I started that growth while the night of 8,000 was still failing on 247
([gathers.md](gathers.md#on-real-machines-the-root-drowned-all-the-same)), to mend it in the simulator meanwhile. **That was
the wrong order.** The same money would have bought two hours on 256 machines, where the mend could have been tried.

On the 1,000, joining took a second. Then every machine pinged every other within 20 s, to find the broken paths and to
keep the rest open. After more than a minute, 142,226 of the 499,500 pairs had been silent for over 7 s, some machines from
nearly all others. The night opens paths faster than that, so it was not started. When the pings stopped, paths worked
again, and what needs few of them ran: the incast, the hubs and the faults. To save time the first two shared the machines,
which may be what cost the incast its 80%; 999 tunnels into one core may be too, since the cost of a packet there grows with their number.

The hubs were given up, as the simulator had said that they would be (`sim peers`, from 40 µs a packet). Their spokes are
idle and have seen no slow answer, so they probe as for a cut.

Three mistakes of mine lost data. Machine 0's files outgrew what could be collected, and with them went the reports of a night
on 250 and one on 64, both of which every other machine finished. The workers were told twice to end, which killed the
making of digests on 27 machines. And I did not measure the clocks, on which the check of the faults depends.

## Faults

In the first run on 64 machines the destroyed one's replacement came up after the others had closed, with a newer build.
Its one-second lives were left out of the check, and a second run was made to see a replacement under load.

## The rival's memory

`tcp;ofi_rxm` with the 128 KB buffers that suit it on netlab ran out of memory with 8 ranks in 4 GB. It ran with its
default of 16 KB, at 118 MB a rank.
