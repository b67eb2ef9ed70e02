# The independent check

[`sennit chaos`](../docs/internals/chaos.md) and [the list of promises](../docs/promises.md) were written from the documents and
the public headers alone. Each later "reading" started again
from those, and reviewed the tests that had changed since the last. All runs below shared a 32-core machine with other work, at load averages of 50 to 160.

## Design

**The problem.** A send's success must be held against the receiver's memory, after SIGKILL, for hundreds of millions
of operations; and the same check must work where only a few kilobytes can be collected from each process.

- *A log of posts and completions, joined by the checker* needs both ends' logs in one place: 35 GB for one full run.
- *Checks inside the worker alone* are small, but know nothing of what the other side was told.
- *Chosen:* one 48-byte entry for each operation in a mapped file that also holds the buffers, reduced on its own
  machine to runs of sequence numbers. Successes come in long runs, so this is exact and takes 5 to 10 KB. Only the
  comparison of a send's time with its receive's is sampled (one in 16 in the lab).

Looking at the memory matters: in a full run about 2,000 messages are found only in the buffers of a killed receiver.
A checker that took the receiver's word would have to forgive those, and with them every false success near a crash.

All packets through a forwarder in user space would have capped the load at one core's worth. So nftables does the
dropping, and only a share, with every handshake, takes the detour.

## What it found

Each has a script in `tests/chaos/tests`. All three concern when errors come. No run showed a wrong byte, a duplicate, a
wrong order, a false success or a crash.

1. **A new life inherited the old session's deadline**, or a pending handshake's. While large packets were being dropped,
   a session of two seconds failed with `path_drops_data`. (`--seed 1 --hosts 12 --per-host 3 --faults 250`)
2. **A stuck session outlived the deadline.** While large packets were dropped, some sessions were not given
   up. If the peer then paused or died, the 8.5 s began again: errors after up to 14.5 s. (`--seed 2`, 1,000 faults)
3. **Repeated stalls put the verdict off for ever.** Each wake-up began a new 1.4 s in which nobody is blamed: an error
   after 24 s, 12 s of them running. The machine's own stalls found this one, in the soak.

## Runs

| run | library | faults | operations | longest to an error | verdict |
|---|---|---|---|---|---|
| `--seed 1 --hosts 12 --per-host 3 --faults 250` | before the fixes | 250 | 203 M | 9.87 s | finding 1 |
| `--seed 2 --hosts 12 --per-host 3 --faults 1000` | 1ab537e | 1,000 | 703 M | 10.80 s | findings 1 and 2 |
| the same | e198de5, with 1 fixed | 1,000 | 732 M | 11.61 s | finding 2 |
| the same | 613224e, with 1 and 2 fixed | 1,000 | 816 M | 9.92 s (8.67 s if never stalled) | clean |
| `SENNIT_ENCRYPT=1`, `--seed 6 --hosts 6 --per-host 3 --faults 200` | e198de5 | 200 | 129 M | 9.64 s | clean |
| `--seed 4 --faults 0 --seconds 600 --loss 30` | 1ab537e | | 156 M | | clean: no false death |
| `--seed 5 --hosts 8 --per-host 4 --faults 0 --seconds 600`, 32 workers on 2 cores | 1ab537e | | 197 M | | clean: no false death |
| `--seed 3 --faults 880 --gap 11 --seconds 1800 --rate 5000`, on 2 cores | before the fixes | 880 | 92 M | 12.63 s, for a dead peer | findings 1 and 3 |

Times leave out those in which the operation's owner did not run. In the soak, the two workers that lived throughout
peaked at 13.8, 16.2 and 16.1 MiB and at 14.5, 15.7 and 16.6 MiB in its three thirds, with 19 and 20 descriptors
throughout, while 255 other lives came and went. The second is within the check's 10%, but had not stopped growing.

One machine of eight dies at peak load (`--hosts 8 --per-host 1 --faults 0 --calm --loss 0 --seconds 13 --lose-host`,
seeds 1 to 3, on 8 cores). The others' 99th percentile, in the 10 s before and after: 15.0 and 8.8 ms, 18.2 and
19.8 ms, 24.8 and 26.1 ms. Windows are kept full, so these are mostly queueing, and the death frees a core.

## A rival

`tcp;ofi_rxm` of libfabric 1.17, asked for delivery-complete and automatic progress, under 24 kills and pauses on a
perfect network (the command is in docs/internals/chaos.md). It does not claim these promises; this shows that the checks bite.

- P1, 7,025 times: sends succeed that never were in a receive's buffer. It does this with no fault at all.
- P4, 111 times: receives that name a dead peer were still pending after 32 s.
- P5, 8 times: messages of an old life are delivered up to 4 s after those of the new.

Its workers also died of SIGSEGV, and we did not find out whose fault that was. `udp;ofi_rxd` refuses our hints.

## Where the checker was wrong

Each of these raised a false alarm, and was changed afterwards.

- Failures are grouped by their time of ending. If a group's last was posted after its first had ended, its span was
  negative and no death excused it.
- While only large packets are dropped, a send that waited for a *computing* peer's receive counted as late. That peer
  answers, and such a wait has no deadline. The rest of the wait still has one, which is how finding 2 came out.
- Accesses were expected to flow while their target computes, even behind a fence, which waits for sends. Half of the
  lives now use no fences, and the rule holds for those. (Five alarms in the first run at 30% loss, each during a
  peer's 11 s computation; none in the second. Two of the same length in the soak, which had the old workers.)
- A message counted as meant for a dead life if no failure had yet been reported. But a session with nothing pending
  ends without one. Now something from before the death must have failed after the message was posted.

And one was too weak: it looked only for messages posted *before* a death, and a planted bug that resends to the new
life got past it, because a full window is refilled just *after*.

## A second reading: the changed checks

Two of those changes were then reviewed, again from the documents alone. Both old rules were indeed
wrong: `operation.hpp` lets a fence hold accesses behind a send, and a session with nothing pending ends without a
failure. But both new rules gave away more than they had to.

- **Fences.** A life that used fences was excused whenever its peer computed, fence or no fence, and the load had half
  as many fences as before. Now the record marks each fence and only the time for which one held is excused. The lives
  that use them use twice as many, and their order is checked (the planted `ignores-fences`).
- **Messages for a dead life.** Taking a *failure* as the proof of an open session lets through a library that reports
  none. On the same four records of the planted `hides-a-restart`, `P5-fresh` fired four times with the old rule, never
  with the narrowed one (other checks did), and four times now that anything pending across the death counts.

The first run afterwards (`--seed 11 --hosts 6 --per-host 3 --faults 200`, 307 M operations) raised one alarm, and it was
the recorder's. An entry was added and *then* given its time; a kill between the two left a peek, never handed to the
library, that seemed pending since 1970. The time is now written first. No check changed.

| run | library | operations | longest to an error | verdict |
|---|---|---|---|---|
| seed 11 again, with the recorder mended | 6a8bec2 | 404 M | 8.57 s | clean |
| `--seed 2 --hosts 12 --per-host 3 --faults 1000` | d87dee8 | 670 M | 8.91 s | clean |
| `SENNIT_ENCRYPT=1`, `--seed 1701 --hosts 6 --per-host 3 --faults 200` | d87dee8 | 97 M | 8.69 s | clean |
| `--seed 3 --faults 440 --gap 11 --seconds 900 --rate 5000` | d87dee8 | 49 M | 8.72 s | clean |

In that shorter soak the two long lives peaked at 13.7, 13.6 and 15.0 MiB and at 14.6, 14.9 and 15.6 MiB: about where they
ended in twice the time, which hints at high-water marks and not a leak. Some 8 MiB of each is program code.

| run | library | operations | longest to an error | verdict |
|---|---|---|---|---|
| `--seed 2 --hosts 12 --per-host 3 --faults 1000` | d886341 | 884 M | 8.70 s | clean |
| `SENNIT_ENCRYPT=1`, `--seed 1710 --hosts 6 --per-host 3 --faults 200` | d886341 | 160 M | 8.65 s | clean |
| `--seed 3 --faults 880 --gap 11 --seconds 1800 --rate 5000` | eb82f52 | 97 M | 8.69 s | clean |

`sennit sim faults --runs 200000` gave one needless failure at d87dee8, seed 97231. After d886341 the same seeds gave none.

## A third reading: tiny messages, huge payloads and long uptimes

This reading listed the promises again, and added checks for what the list had left out.

**Tiny messages** cannot hold a stamp, and P1 needs them found in a killed receiver's memory.

- *A lane of their own, named by the tag,* would not have checked their order against large ones.
- *The sender's latest tiny successes in its digest* would add kilobytes that do not compress.
- *Chosen:* whether a message is tiny, and all its bytes, follow from its sender and number. A killed life's digest has the
  first 32 bytes of each pending receive, and the check works out what a missing message must have looked like.

**Huge payloads** in every buffer would have taken 400 MB for each neighbour. So pages beyond 512 KiB are given back when a
buffer is cleared, and only those that exist are looked at. That is a system call to a file system, so on a cluster it is
left to `--huge`. The slate, the annex and the second thread came with them. None of these found anything.

**Clocks had only been set back.** A reading of the code found that shared memory never gave a peer up on a machine that had
run for 25 to 50 days, and this check could not have seen it. With long uptimes it does: `--seed 4108 --hosts 4 --per-host 3
--faults 60 --gap 4 --rate 3000` breaks P4 with the workers of 89fb9cc.

**The checker had been lenient** in three ways: a worker that ended by itself with status 0 counted as killed; a life with no
record switched checks off, even in the lab; and memory was "ok" when no life had been long enough to judge. And at 500
operations a second, each message of a slow multi-receive took a row of the digest: 25 KB for 100 s, now 6 KB.

### What it found

All are late errors on a path that drops every packet over 300 bytes, together with a second fault. Campaigns of every kind
of fault met such a pair about once in a thousand faults; `--kinds narrower pause ...` with a short `--gap` meets them in
a few minutes, and should have been run from the start. Each has a test on virtual time, written before its fix.

4. **One late packet began the deadline again.** It had left before the trouble, and was replayed 8 s into it: 13.2 s.
   (Seed 4111; `tests/reliable/late_packet_test.cpp`)
5. **A second silence hid the first,** so the deadline counted from the peer's waking: 10.5 s. (Seed 4114; `silence_test.cpp`)
6. **A peer that woke for 40 ms between two pauses** left too few futile repairs to show that data vanished: 12.2 s, and 12.7 s
   in the soak. (Seeds 4117 and 4101; `waking_test.cpp`)
7. **An answer stuck behind the peer's own large packets** was timed from the peer's waking: 11.2 s. (Seed 4117; the same file)

One alarm was the worker's. Through libfabric it reported a rejected key as an unreachable peer, so accesses with a dead
life's key seemed needless failures (seed 4115). It now says `bad_key`, and is judged as the native worker is.

### Runs

With 4 hosts of 2 unless it says otherwise. The soak had the old workers. "Longest" is to an error; in seeds 4101 and 4111 the
late operations succeeded when the path healed.

| seed | options | library | faults | operations | longest | verdict |
|---|---|---|---|---|---|---|
| 4101 | `--gap 11 --seconds 2700 --rate 3000` | e705e03 | 1,300 | 90 M | 8.68 s | finding 6 |
| 4102 | `--hosts 6 --per-host 3` | e705e03 | 150 | 62 M | 8.70 s | clean |
| 4103 | the plug-in, `--gap 4 --rate 10000` | 89fb9cc | 24 | 5 M | 8.69 s | clean |
| 4104 | `--gap 5`; `SENNIT_` `EAGER_BYTES=0`, `REORDER_BYTES=64K`, `SOCKET_BYTES=208K` | 89fb9cc | 80 | 58 M | 8.67 s | clean |
| 4105 | `--gap 5`; `SEND_QUEUE=64`, `OFFLOAD=0`, `MTU=576`, `DIRECT_RING=8`, `EAGER_BYTES=8M` | 89fb9cc | 80 | 13 M | 8.67 s | clean |
| 4106 | `--gap 5` | 89fb9cc | 80 | 45 M | 8.65 s | clean |
| 4107 | `--hosts 8 --per-host 3 --rate 12000` | 5797157 | 300 | 83 M | 9.78 s (8.63 s if never stalled) | clean |
| 4109 | `--per-host 3 --gap 4 --rate 3000` | b31b504 | 60 | 4 M | 8.58 s | clean |
| 4110 | `--gap 5`, under the address and undefined-behaviour sanitizers | b31b504 | 120 | 39 M | 8.65 s | clean |
| 4111 | `--hosts 6 --per-host 3 --rate 15000`; `ENCRYPT=1` | b31b504 | 250 | 70 M | 8.63 s | finding 4 |
| | the same | fd8a3b2 | 250 | 70 M | 8.64 s | clean |
| 4112 | `--hosts 2 --per-host 5 --gap 1 --rate 8000 --kinds kill close pause` | b31b504 | 200 | 8 M | 8.56 s | clean |
| 4113 | `--gap 4 --loss 10 --rate 10000` | b31b504 | 100 | 13 M | 8.59 s | clean |
| 4114 | `--hosts 12 --per-host 1 --gap 3 --rate 10000 --kinds narrow narrower storm cut-in cut-out pause` | d99895c | 240 | 24 M | 10.51 s | finding 5 |
| | the same | 6935b71 | 240 | 24 M | 8.59 s | clean |
| 4115 | the plug-in, `--gap 4 --rate 8000` | d99895c | 140 | 17 M | 8.60 s | the worker's false alarm |
| | the same, with the worker mended | f752866 | 140 | 17 M | 8.70 s | clean |
| 4116 | `--hosts 16 --per-host 1 --gap 2 --rate 4000 --kinds narrower cut pause kill storm` | 6935b71 | 400 | 15 M | 8.58 s | clean |
| 4117 | `--hosts 16 --per-host 1 --gap 2 --rate 8000 --kinds narrower cut-in cut-out pause loss` | 6935b71 | 440 | 26 M | 12.21 s | findings 6 and 7 |
| 4118 | `--hosts 6 --per-host 3 --gap 10 --rate 8000` | 6935b71 | 200 | 37 M | 8.73 s | clean |
| 4119 | `--hosts 8 --gap 2 --rate 8000 --kinds cut cut-in cut-out pause loss storm narrow close` | bcff748 | 360 | 28 M | 8.57 s | clean |

The last three, at 859cbc2, were clean, as was seed 4117 again: 4120 (400 faults), 4121 (280) and 4122 (300). So were 40,000 runs of the simulator
at bcff748. The soak was not repeated after the fixes; its
finding is told from the schedule of faults, which is that of finding 6.

## A fourth reading: large jobs

This reading checked 88afee6, after the changes for [crowds](../docs/internals/protocol.md#keepalives-and-probes). Six campaigns (seeds 9301 to 9306, 2,800
faults; the commands are in `docs/promises.md` at f35330e) were clean, and 200,000 simulated runs from seed 9300001 gave finding 8 twice.
No real process had been in a crowd under faults, so `--bystanders` now fills the address vector; a hello
caught on loopback has the flag 0x40 with it, and not without. A loss within 1,024 packets switches most of the crowd's rules off, and
the lab loses 0.3% at all times, so two of the three campaigns had a clean network. The simulator puts 3% of its processes in a crowd. With
all of them there (`crowding >= 0.97` made `true` in `tests/sim/faults/plan.cpp`), `--seed 9600001 --runs 100000` was clean.

### What it found

8. **A greeting counts only from the start of the life that answers it.** That was the mend for finding 1. If large packets vanish, a write
   posted while the peer was absent stays pending beyond 10 s: for 13.2 s in seed 9376719 and 11.0 s in 9388382, until the path healed. It
   happens at fc46077 too. The two wishes conflict: the new life's session must outlast a short loss of large packets, and the old posts
   are in its stream. `--script 0:kill:3:15 1:narrower:11:15` does not show it, since a worker posts only small greetings to an absent peer.
9. **A lull between two cuts can hold no probe.** This came from reading the table of crowds, and no campaign met it. Where answers lag, probes
   for life are up to 2.8 s apart and repairs 2.5 s or more. Two transports on virtual time, with a round trip of 20 ms and 1,100 addresses,
   were cut twice for 4.9 s. Of 100 sessions, 40 to 49 failed with a lull of 1.1 s, 1 to 5 with 2 s, and none with 3 s. None failed with one
   cut, with a round trip of 10 ms, or in a small job.

### Changed tests, reviewed

| change | verdict |
|---|---|
| 9469dba, a rejected key through libfabric | As strict: `bad_key` is excused only for a dead life's key, and claims that nothing happened. |
| 554e5d2, a multi-receive's messages leave the digest | As strict: the buffer's own wait spans theirs and is judged alike, and a message from a later life is still listed. |
| 7095684 | It only adds tests. But `Incast.DropsLittleAtFirstContactToo` is a fact about its seed: `--network-seed` 3, 8 and 14, of 2 to 17, drop 3.0 to 3.8% against its 3%. |
| 1a3ec45, signals under mpirun | The assertions are the same. The mpirun half is no longer checked for leaks, like the other tests that start it. |
| a25c342, `lives_test.cpp` | As strict: each assertion has its counterpart, and a failure is still reported once. |
| 7b278a1, the root of 8,000 | **Not as strict.** See below. |

At 2e2da29 that test had 7,999 senders that had sent nothing before, and 50 µs a packet. When it failed, 7b278a1 made two of it: 50 µs after a
warm-up, and 30 µs without. Both fail with the library of fc46077, and both hold for the three or four other network seeds tried, so they guard a
real gain. But the first test was not wrong, since a job may begin with a gather, and its case is still broken:

```
sennit sim incast --senders 7999 --size 4K --first-contact --per-host 32 --tunnel-us 50 --core-wait-ms 20 --round-trip-us 1000 --queue 64M --socket 8M
```

delivers none of 7,999. Nor do 45 and 40 µs, and 35 µs delivers 14.

## A fifth reading: two outages in a row, and 1,000 machines

This reading checked f35330e, whose only change to the library is the mend for finding 9. The runs (seeds 52711 to 52713; the
commands are in `docs/promises.md` at a47653c) had 1,760 faults and 200,000 simulated runs, without a violation. The list lacked four promises, which were added: lingering at
a close, incast, TCP's share, and no fragments.

### What is left of finding 9

`Crowd.NorWhereAnswersLag` landed unchanged and passes. It has one round trip and two cuts of one length, so its set-up was varied: the first cut
began at a random phase and lasted from 1 to 4.95 s, the second lasted 4.95 s, and 100 bytes were posted as the first began. These are the
sessions that failed, of 1,000, on virtual time. In brackets is the same with `liveness.cpp` of 88afee6.

| round trip | lull 1 s | 1.1 s | 1.3 s | 1.5 s | 2 s | 3 s |
|---|---|---|---|---|---|---|
| 1 ms | 0 (0) | 0 (1) | 0 (0) | 0 (0) | 0 (0) | 0 (0) |
| 10 ms | 0 (2) | 1 (1) | 0 (0) | 0 (0) | 0 (0) | 0 (0) |
| 20 ms | 15 (417) | 11 (395) | 2 (350) | 1 (296) | 0 (127) | 0 (0) |
| 50 ms | 57 (485) | 35 (439) | 16 (373) | 4 (291) | 0 (116) | 0 (0) |
| 100 ms | 134 (455) | 61 (427) | 25 (348) | 9 (277) | 0 (96) | 0 (7) |
| 300 ms | 141 (211) | 126 (199) | 75 (180) | 42 (165) | 2 (87) | 0 (15) |

With only a receive pending, none of 36,000 failed (38 before), so the probes for life now do their part. Nor did any of 27,000 in a small job.
What still runs out is the deadline for unacknowledged data, mostly as `path_drops_data`. The likely cause, which was not traced: repairs are
still seconds apart, so the probe, its answer, the repair and its acknowledgement must all fit into what is left of the lull.
`Crowd.NorWhereTheyLagMore`, then disabled, kept a case: 13 of 100 failed at 100 ms with a lull of 1 s.

### The record of 1,000 machines

[That run](first-version.md#real-machines) was at 88afee6, and nobody measured its clocks. The check gives the same reports when repeated.

**The reports of P1, P5 and `peer_closed` at `--skew 0.1` are explained by the clocks.** That a send succeeded before its receiver started does not
show it, since a false success would look the same. These do:

- In 35 cases something arrived over 0.1 s before its *sender* had started, by up to 0.17 s. No bug can do that.
- None of 30,811 such comparisons for P1, P5 and `peer_closed` within one machine is out of order. They go through shared memory, though.
- One constant offset for each machine, all within 0.25 s, puts every one of 217,000 pairs of cause and effect in order, to within 2 ms.

Two reports of `peer_closed` remain at 0.25 and go at 0.3. Their peer's record is lost, so they cannot be examined.

**The failures between seats 1647 and 1648 are unexplained.** They did not meet for 17.5 s, and each gave the other up twice, while both reached their
other neighbours within 0.3 s. A path that held packets back fits. No other seats joined those two machines. The one process on each that failed two
sessions dropped 49 and 29 stale hellos, as it would when a queue is let go. And five minutes earlier 28% of the cluster's pairs had not answered plain
UDP, and others only after up to 37 s. But these two had answered each other then. Stale hellos would also fit a stuck handshake, and the session
opened within half a second of the second giving-up. So the record cannot clear the library.

**Of the 192 lost lives only 8 were lost to a fault.** The digests of 27 machines were cut off before they had finished, which cost 176, nine of them
empty files that were set aside, and the first machine's were not collected. Nothing that those lives saw was checked, nor that sends to them arrived.

## A sixth reading: two outages again

This reading checked e6f3d95, whose only change to the library makes a crowd probe every 0.6 s for data that has been stuck for 3.2 s.
Each of these was run once, and none showed a violation:

```sh
sennit chaos --seed 68431 --hosts 12 --per-host 3 --faults 1000
sennit chaos --seed 68432 --hosts 16 --per-host 1 --faults 400 --gap 4 --rate 4000 --bystanders 1100 --loss 0 --calm
sennit sim faults --seed 46300001 --runs 200000 --violations 50
```

The first made 2,442 M operations, four times as many as before, and its records took 146 GB, more than the machine's memory. While it ran,
the records of 115 ended lives were moved to disk and linked back. All 316 were read. No life was long enough for `memory-flat` to be judged.
The two tests of a slow root among 8,000 still pass. The list lacked five things that the library was built to do, which were added: state at scale,
mixed providers, the providers' limits, matching in constant time, and more processes than cores.

### Finding 9 is halved, not mended

`Crowd.NorWhereTheyLagMore` was enabled with its code unchanged, and passes. But its first cut always lasts 4.9 s. So the set-up was
varied as in the fifth reading, with new draws: a random phase, a first cut of 1 to 4.95 s, a second of 4.95 s, and data posted as the first began.
These are the sessions that failed, of 1,000, on virtual time. In brackets are the same draws with `outflow.cpp` of f35330e.

| round trip | data | crowd, lull 1 s | 2 s | 3 s | small job, each lull |
|---|---|---|---|---|---|
| 20 ms | 100 B | 6 (7) | 0 (0) | 0 (0) | 0 |
| 100 ms | 100 B | 60 (113) | 0 (0) | 0 (0) | 0 |
| 300 ms | 100 B | 83 (184) | 2 (4) | 0 (0) | 0 |
| 20 ms | 100 KB | 0 (0) | 0 (0) | 0 (0) | 0 |
| 100 ms | 100 KB | 29 (49) | 0 (0) | 0 (0) | 0 |
| 300 ms | 100 KB | 109 (143) | 2 (4) | 0 (0) | 0 |

With 100 bytes and a lull of 1.5 s, 0, 8 and 31 failed. With only a receive pending and a lull of 1 s, none did. Every session that survived delivered all its bytes.

In 144 of the 149 failures with 100 bytes and a lull of 1 s, the first cut was *short*, under 2.7 s. The likely cause, which was not traced: that lull is
over, or nearly, when the new probes begin. `Crowd.DISABLED_NorWhereTheyLagMost` keeps one of the rarer cases after a long cut: 1 of 100 fails at 300 ms.

## A seventh reading, with clients of its own

Six readings stayed within `sennit chaos`, and missed defects that any new program would have met. So this one wrote
new clients and a second judge ([since merged into `sennit chaos`](one-of-each.md)), from the documents and the public headers alone. To see that the
judge can fail, a real record was altered by hand: a swap, a repeat, a loss and a repeated atomic were each caught.

### What it found

1. **A needless failure, mended.** A new process reported its peers with `AddressVector::restarted`, and its sessions with two of them
   ended in `session_reset` on both sides, 13 ms after they opened (seed 991470, at 679ce36). The call voided old handshakes by moving our nonce on. If our
   answer with the old nonce was then overtaken by our first hello with the new one, as on a detour, each side opened a different session.
   That cause was inferred from the record, and then reproduced on virtual time. The nonce now stays, and answers to older timestamps
   are refused. `Incarnations.VoidingTheHandshakeOfALivePeerFailsNothingEvenIfOurAnswerIsOvertaken` fails the old way.
2. **A late error, not mended.** With 1,920 peers at a hub, a process whose own port was blocked kept a receive pending for 12.9 s,
   because its neighbours' proofs stood in for its own:
   `trial.py --clients many_peers --hub --per-host 4 --kinds port --shortest 22 --seconds 60 --seed 7113`. A proof for every process
   would cost a hub of 8,000 more than twice its budget of packets. [The promises](../docs/promises.md#what-p4-needs) list it.
3. **A needless failure, not explained for certain.** In `sennit chaos --seed 88655` one session failed after its peer had been dead, then
   reachable for 2 s, and then behind a path that dropped large packets. In those 2 s no handshake got through. Other pairs' handshakes
   took 3 to 5 s just then too. All of them pass through one process of the lab, and workers waited up to 7.8 s for a core in that run, so that
   process was probably starved. It does not record its own delays, and should.

Three workers of that run, and one client in each of two trials, died while paused, with the shell that had started them gone. The clients' status
says SIGHUP, and the three were exactly the workers that were stopped at that moment. Clients now get a session of their own. In two
trials, clients that stopped receiving before their own sends had ended waited for each other at the end, as P1 says they must. They now go on receiving.

### Runs

Each was made once, with a new seed, on 32 cores at load averages of 80 to 150. No run showed a wrong, lost, repeated or reordered message or atomic.

| library | run | faults | violations |
|---|---|---|---|
| 679ce36 | `sennit chaos --seed 88655 --hosts 6 --per-host 2 --faults 300 --rate 1500` | 300 | finding 3, and the three hangups |
| 679ce36 | five trials: mixed clients and a job, each with and without encryption, and a hub of 47 | 133 | finding 1, and the clients' own deadlock |
| 18bcd75 | four trials: mixed clients, and three at the hub of 1,920 | 88 | finding 2 |
| 18bcd75 | three trials of quick restarts, which did not meet finding 1 | 30 | none |
| about 2edfba9 | `sennit chaos --seed 120049`, with the same options | 300 | none |
| a275e29 | `tests/clients/long-run 180` | 380 | none |
| 59d73b5 | `tests/clients/long-run 130 --loss 2` | 286 | none |
| 59d73b5 | `SENNIT_ENCRYPT=1 sennit chaos --seed 158861 ... --faults 150 --kinds blackhole apart unplug kill pause cut narrow` | 150 | none |
| 4224a3f | `tests/clients/long-run 110 --loss 1` | 237 | none |

The three campaigns checked 3.5 million deliveries, 5,408 of them over 8 MiB, and 76 epochs of a surviving job. The longest time to an error was 9.5 s.

### Changed tests, reviewed

Three changes had lost something, which is now back. The simulator's last step had begun to tell every process of every restart, so that nothing checked
that a restarted peer is reached without that. The test of a long gap no longer showed that its last tries outlast heavy loss. And the test of
unplugging an adapter had moved out of a job's first steps when a speed test beside it got a warm-up.

Two are looser, with reason. Fault runs with hubs wait 600 s and not 60 s for a transfer, since one that was not stuck needed about a minute. Demanding that some operation
end in every 60 s was tried, and fails that same transfer; a count of delivered bytes would do. And a peer with a long gap may be probed 12 times in 7 s,
where it was 5, while `tests/sim/tests` holds the hub's total to its budget.

## An eighth reading, after parity and splicing

Three runs raised alarms. In two the records point to a fault of the test, which was mended. The third probably is one too, and is open. No run showed a
wrong, lost, repeated or reordered message or atomic.

| library | run | faults | checked | violations |
|---|---|---|---|---|
| 0baf43f | `tests/clients/long-run 150 --loss 1` | 340 | 1.3 M deliveries, 23 epochs | 14 at the hub: the judge's mistake |
| 0baf43f | `sennit chaos --seed 131387 --hosts 12 --per-host 3 --faults 1000 --rate 1000`, beside that | 1,000 | 23.8 M operations | 8 of P5, 2 of P4, 299 needless failures: a starved injector |
| 0baf43f | the same, to diagnose it: no trials beside it, and a probe timing the injector | 1,000 | 25.8 M operations | none |
| 0baf43f | `trial.py --hosts 3 --per-host 1 --clients cpp --network wire --delay 200 --loss 1 --seconds 120`, seed 93121 | 32 | 43,548 deliveries, 14,029 packets rebuilt | none |
| 0baf43f | the same, encrypted, seed 72609 | 36 | 43,517 deliveries, 11,946 rebuilt | none |
| 0baf43f | `sennit chaos --hosts 4 --per-host 1 --faults 60 --loss 1 --rate 3000` with `netlab delay 200`: seed 395735, and 8862 encrypted | 120 | 5.5 M operations, 5 rebuilt | none |
| ba2f91a | `tests/clients/long-run 150` | 339 | 1.4 M deliveries, 22 epochs | none |
| ba2f91a | the encrypted trial with delay, seed 143961 | 37 | 43,014 deliveries, 12,173 rebuilt | none |
| ba2f91a | the chaos run of seed 131387 with the mended injector, beside those two | 1,000 | 24.8 M operations; the injector at most 0.39 s behind | 1 of P5: the worker's stamp |

The changes to `src/job/membership` and `src/job/bootstrap` after ba2f91a are not covered. One run on them was void: its build had been interrupted, and no client could start.

The counts of rebuilt packets are lower bounds, since a killed process does not report its last ones. The chaos workers send too few long bursts to
exercise parity, so parity has hardly met damaged or replayed packets between real processes. `tests/reliable` does damage and repeat them.

### The judge's clock ran on through a cut

In the hub trial of seed 698164 the hub was killed and restarted, and 0.2 s later a split of 4.2 s began. The judge demanded that everyone know of a
restart after 3 s. All 14 atomics that it blamed were posted during the split, on pairs whose receives had been pending since before the kill. So
their sessions were with the dead incarnation, and P5 requires that they fail. Now the first news of a restart may come until 3 s after the
fault that hid it. The same records then pass. With the split erased from them, or a second failure planted after the first, they do not.

### The injector was an outage that nobody recorded

Every hello and envelope passes through one thread of the lab, which needs 0.36 of a core for 36 workers. Beside the six trials and a build of
everything, at load averages of up to 165, the time from a worker's start to its first success with a neighbour was:

| | least | median | on its own host, median |
|---|---|---|---|
| the worst 20 s | 7.49 s | 13.0 s | 0.05 s |
| the 20 s after the trials had ended | 0.03 s | 0.07 s | 0.04 s |

All 309 alarms concern the first 170 s, while the trials ran, and none the 240 s after. The check *assumes* a session after 3 untroubled seconds.
In seven of the eight alarms of P5 nothing had ever passed, either way, between the sender and the old incarnation. In the eighth, their session had failed
8.5 s before the message was posted. The two of P4 are on two of those seven pairs. The needless failures were not traced one by one, and that run did not record
the injector's delay, so its starvation is inferred. It is also the likeliest cause of the seventh reading's third finding.

The thread now runs ahead of the workers, and the report says how far behind it fell. No check, limit, fault or seed changed.

### An alarm of P5 that was the record's

In the last run a sender was paused for 11.5 s. Its neighbour in shared memory gave it up, was killed and restarted, and the new incarnation got a
message of 3.8 MB that was stamped 75 ms before the pause. But the worker takes that stamp *before* it fills the payload, and calls the library after. This was
its last entry before the pause, and the next one of the same round is stamped at the waking. So the pause fell between those two stamps, where nearly all the work is
that filling. The sends before it succeeded with the old incarnation, and the receive that was still pending failed with `session_reset`, as it should. Only `src/reliable`
ever moves operations to a new session, and only with the same incarnation.

That run's record could not prove it, so we made the pause fall there on purpose. A worker with a sound library has one send buffer made read-only, and stops
itself for 11.5 s in the handler of the fault, while its neighbour is killed and restarted. The library has then certainly not been called. At 029b97a this
raised the same alarm in 4 runs of 4. So the record was at fault.

A send is now dated after its payload is filled, and only the payload's first 32 bytes depend on that time. The check's rule is unchanged, the same trial is
clean (`Trial.TheCheckerAcceptsAWorkerThatIsPausedWhileItFillsAPayload`), and the three planted bugs of P5 are still caught. Judging by the time at which the call *returned* would
have excused a message that the library took before a pause and gave to the new incarnation. So the check does not, and a pause in the few instructions
before the library takes a send could still raise a false alarm. Slow calls are therefore noted, and the alarm says how long the sender was in one.

The command was then run once, at 3d26457, beside builds that took the load average to 190: 1,000 faults, 24.2 M operations, the injector at most 0.35 s behind,
9.0 s at most to an error, and no violation.

### Changed tests, reviewed

The seventh reading's mend of `void_handshakes` is sound: a live peer whose confirmation is refused as too old is answered, and confirms again, and a dead one
cannot. Its three edits of tests restore what they say. The simulated replacement that now inquires for 25 s is still less patient than a real
one. The tests of parity moved to a longer round trip because a short one no longer asks for it, and keep their assertions. The dissector's test
lost its parity field for the same reason, and nothing replaces it.

### A client that hung at exit

Once, under AddressSanitizer and at a load average of several hundred, a client of `tests/clients` closed its endpoint, wrote its last line and never exited.
The trial was sending it SIGCONT every 20 ms. At exit the leak checker attaches to the process and waits for a SIGSTOP, which a SIGCONT discards.
An empty program hung so in 4 runs of 4 under a stream of SIGCONTs, and in none of 30 without. The trial now continues only a stopped process, and its limit is unchanged.

No stack was taken of that client, so a hang in the library's destructors was tried too. Pairs of `cpp_client` exchanged traffic for up to 0.1 s and were told to close, over
shm, udp and direct in turn, with the library of 029b97a. Only the client was built with AddressSanitizer, except in the last row, where nothing was.

| leak checker | signals until it exits | exits | hung |
|---|---|---|---|
| on | SIGCONT every 20 ms, as the trial did | 1,000 | **109** |
| on | SIGCONT every 0.2 ms | 30 | **11** |
| on | none | 600 | 0 |
| on | SIGSTOP and SIGCONT in turn | 30 | 0 |
| off | SIGCONT every 0.2 ms | 600 | 0 |
| off | SIGSTOP and SIGCONT in turn | 600 | 0 |
| none | SIGSTOP and SIGCONT in turn | 2,000 | 0 |

All 120 hung after their last line. Each was traced by the leak checker's child, which sat in `wait`, and had only its own two threads left: the library's had been joined.
Reading agrees. After `close` the destructors wait only for the progress thread. Whatever that thread is doing, it next takes the lock and sees the flag, or finds its timer
fired, and a stop or a continue changes neither. So the hang was the leak checker's, and the trial's mend was the right one.

## A ninth reading, with checkpoints and training

`sennit chaos` covers the five promises in every binding, on the short path, and for buffered sends. For the promises below, Python clients were
written from the documents, and kept outside the repository. They record every call and its result on netlab with 0.3% loss, while ranks and machines
are killed (also during a recovery), paused for up to 12 s, cut off and restarted.

| promise | what the judge demands of the record |
|---|---|
| Survivors agree, and one side goes on. | Each epoch has one roster and one `Recovery`, which is the difference between two rosters. |
| Every survivor learns within 10 s, and only the harmed are lost. | Each failure and each `written_off` follows a kill or a long fault. `finish` returns on all. |
| Nothing crosses a recovery. | Messages and sums name their epoch and step, and a counter of atomics is exact at every step. |
| A save that has returned is not lost. | No restore gives a version before one that any rank saved or restored. |
| Nobody gets a mixture. | All ranks restore one save, with the bytes that were recorded before it, although buffers are overwritten after `begin_save`. |
| `data_lost` is honest. | It reaches every rank, and only after more than `copies` machines have lost a rank. |
| A job that shrinks loses no part. | Each part is restored or inherited by exactly one rank. |
| Training is as without faults. | A step has one set of weights and moments on all ranks and in all epochs. An integer parameter counts each rank's gradient once. |
| MPI's buffered sends keep their order. | Through short faults, each arrives once and whole, although its buffer is overwritten at once. `MPI_Issend` waits for its receive. |

### What it found

1. **A receive that was posted 3 s after a partition had healed could fail,** and a barrier with it. The cut had taken a session's last ACK, so one end gave
   up while the other lay idle. The idle end then failed every receive that named the peer, even a new one. Now only receives that have waited through the silence fail.
   This was the idle trial's rare run with 22 restarts. The first guess, that the cut had caught a rank inside a barrier, was wrong. With workers that were
   stopped and continued at random, 1 run of 32 showed it. `tests/sim/tests/lapsed_session_test.cpp` shows it every time.
2. **Sends failed with `peer_closed`, and no event followed for over 10 s,** since the event came only with the FIN. The first refusal now raises `closing`.
   To raise `closed` early was tried first, but programs take that to mean that the session is over, and a closing peer's own sends can still be received.
3. **Operations that were posted up to 3.7 s after a hub's restart failed.** Each process waited for its own turn to ask, although a neighbour had already met the new incarnation.
   It now asks for itself within 1.4 s. With `--workload crowd --per-host 4 --faults 64 --gap 14 --kinds kill close`, two runs had 9 and 6 such failures before, and two had none after.

Five alarms were the checker's or its workers'. Three are mended: it counted the fence of an operation that had been refused, the Python worker closed
between a cancelled receive and its next attempt, and it took what a cancelled attempt had left in the buffer for a late write. Two more were looked into [later](#the-last-two-false-alarms):

- On three hosts, `apart` and `one-way` together can break the direct path and the only detour. The checker excuses neither, and so calls the failure needless.
- Accesses are applied in order. Behind a write of 20 MB, on a detour with 30% loss, none succeeded for 10.7 s, which `progress` reports although no promise bounds it.

### Runs

After those mends, at 6c04c98, 19 trials with fresh seeds had 456 faults and no violation. They were of all bindings, storms, the short path, a job, a crowd, idle
sessions, checkpoints, training and MPI, each with and without encryption, and of a job that shrinks. `sennit chaos` checked 19 million operations in them.
The round before had the Python worker's two alarms and the two above, all in the trials of the bindings, which then had three hosts and now have four.

### Changed tests, reviewed

Every changed or removed fault test since 029b97a was read. Most only follow a rename, gain seeds or get stricter. Those of parity, splicing and ICMP's power to end a session
went with their features. Three were weaker than before:

| test | what was weaker | now |
|---|---|---|
| a crowd's failures | One that met a restart was excused without the limit of 3 s. | The limit is back. It then failed, which is finding 3. |
| a crowd's atomics | Only the final value was checked. | Every fetched value is, and `fetches-zero` shows it. |
| combined survival seeds | Broken flows were mended 60 s after any machine came back on. | They are mended only if no quorum is alive. |

Without any mending, 4 of 3,000 combined seeds wait for ever. In each a minority is left, and only ICMP could tell it that the others are gone. ICMP is read on
one flow alone, which is broken. To that minority the machine is silent, and [recovery.md](../docs/recovery.md#what-is-promised) says that it then waits. So the old test asked
for more than is promised. Reading ICMP on every flow would end the wait, and has not been built: [their sockets are sent none](crashes.md).

Planted bugs could be missed by chance, since their runs lasted a fixed time. They now last for a number of operations, each worker's first send and write that can be huge is huge, and
a brief stall no longer restarts the 10 s of `progress`. With ten trials and eight spinning processes on two cores, all 52 that were run were caught.

## Fresh seeds before the release

The simulated runs are of 0997f78, a few small fixes before the release. None gave a wrong answer.

| `sennit sim` | first seeds | runs | findings |
|---|---|---|---|
| `faults` | 910000001, 920000001 | 400,000 | 6 of `progress` |
| `faults`, with hubs | 1500000001, 1510000001 | 300,000 | One live peer was given up, in 1500076342. |
| `faults`, with detours | 1000050000001, 1000060000001 | 300,000 | none |
| `survival` | 9100001 | 10,000 | none |
| `survival`, combined | 1000900001, 1001000001 | 23,000 | none |
| `checkpoints` | 9200001 | 10,000 | none |

The six are 910150552, 910169941, 920079173, 920116940, 920125849 and 920141107. In each, the first send after [a session has lapsed](restarts.md#sessions-that-lapse) fails needlessly with
`session_reset`, on a network that replays 10 to 27% of its packets long after. Both causes are mended, and that page describes them.

**In 230,000 further seeds, 1730035096 broke P4:** a write stayed pending in a black hole for 11.8 s. Six seconds into it, a late hello set off a handshake of small packets, the streams carried on in
the new session, and the handshake counted as a proof of life. Operations that pass into a new session now keep their deadline until a padded probe is answered. Seed 1730043484 gave a live peer up at 30% loss,
around a lull like the following one.

**Seed 1500076342 was bad luck, which remains possible.** At 30% loss, two pauses of nearly 5 s left a lull of 2 s, and all seven tries in it failed. With every run forced to 30% loss and three such outages in a row,
a live peer was given up in 9 of 40,000 runs with hubs. In those that were read, [the rate contract](rate-contract.md) had allowed only a few tries, and each was lost. Ignoring late ACKs in the second half of the deadline
left 6, and presuming loss there made no difference (8 against 9 of 8,000, at 42% loss). Both would send more to a hub that is overloaded, so neither was kept.

Between real processes, `sennit chaos --seed 270105 --hosts 12 --per-host 3 --faults 1000 --rate 1000` checked 26.8 million operations and found no violation. The longest time to an error was 8.77 s.

**The trial of a surviving job failed twice in thirty runs on a busy machine, and the trial was wrong.** It was meant to have one process missing at a time, but killed the next 3 s after it had
started a replacement, which could not join during a cut. So four of six ranks were sometimes gone at once. The other two were written off. The next kill now waits for the replacement to join, and a second trial
kills during a recovery while a majority remains.

The first guess was that the replacements had taken the fixed ports of the dead, and with them the proof of their exits. That was wrong. The proof is asked for at the monitor's port, which
`SENNIT_PORT` does not fix, and under `sennit run` a minority with fixed ports goes on. `--script 0:kill:5:1 1:kill:5:1 2:kill:5:1 4:kill:5:1` shows the cause. The trial has no launcher, and four ranks of six
always include both of one host. The exits on the other hosts are proved, but on that one the table with the last words dies with its last process.
A new incarnation there would be evidence of the exit, and that is not enough: the dead may have written the minority off and finished the job first
([crashes.md](crashes.md#minorities)). Only last words that outlive every process, as in a file, would let such a job go on. They have not been built.

## The ninth reading's check, repeated after the last fixes

It ran twice more, with 19 trials and fresh seeds each time. The first round was clean. In the second, the trial of all bindings with seed 835646765 had two findings.

- **Very likely a false alarm of `P1-delivered`.** In the Python worker, a cancelled receive had left bytes of a message whose sender then died. The next message was empty, as the sender's record shows, so it overwrote
  none of them, and the worker did not see that they were another message's. That is inferred, since the record holds no buffers. It now clears them behind an empty message too, if a peer has failed meanwhile.
- **A needless failure, mended.** A host's packets to one other host were cut at second 204.0, and rank 2's operations with rank 4 then got no answer. Rank 4 was paused for 13 s from
  second 207.7, and was given up at 212.5, after only 4.8 s of that. The first guess, that the cut had broken a detour, was wrong. It broke the direct path, and of eight relays only one was alive.
  [The search had not met that one](paths.md#a-search-must-end-in-time-for-a-pause) in 3.6 s.

## The last two false alarms

**Faults that leave no path together.** The checker now works out when two workers had neither the direct path nor a detour (`tests/chaos/check/reachability.hpp`), and treats just those times as a
partition. Excusing any overlap of two such faults would have been simpler, but on four hosts it would hide a library that does not find the last detour.
`--hosts 3 --per-host 1 --calm --loss 0 --network clean --rate 500 --script 0:apart:4:14 1:one-way:4:14` had 47 needless failures before, and has none. With the first fault alone nothing is excused, and nothing fails.
A path counts only if it carries packets both ways, since the library validates no other. So two `one-way` faults on three hosts leave none, though packets could still go round in a circle.

**A write of 20 MB on a lossy detour** is slow for its loss, and not for its detour. `loss` on the relay drops 30% on each of two hops, which is 51% each way. The table has the seconds for three such writes
in a row between two of three netlab hosts, on a busy machine. On `clean` the switch drops whole bursts, and on `wire` single packets.

| loss each way | `wire` | `clean` |
|---|---|---|
| 30%, direct | 0.12, 0.15, 0.18 | 0.58, 0.86, 0.80 |
| 30% on one hop of a detour | 0.86, 0.93, 0.67 | 1.5, 1.8, 1.5 |
| 51%, direct | 0.70, 0.55, 0.53 | over 40 |
| 30% on both hops of a detour | 2.7, 0.54, 0.36 | 34, 3.9, 8.6 |

So the library crawls where half of all bursts are lost whole. Those runs also took the loss for a small MTU two or three times. How much of the time that costs has not been measured. Nothing fails, and no promise bounds
the time. The check stays as strict as it was, so a long run can still report this.

## The check before the release

Another checker listed the promises from the documents and headers, and wrote new clients and a new judge for the five. The clients' memory lies in shared files, so at the instant
of a completion the sender or writer looks straight into its peer's buffer. Other clients end short jobs in [five ways](../docs/collectives.md#exiting), under loss of up to 20%, pauses and cuts.
The earlier recorders of checkpoints and PyTorch gained the killing of a majority, the bound of one second on the news of a crash, a training that shrinks, and a comparison with a run without faults.
None of these programs is in the repository.

A round has 24 trials, takes five minutes, and judges about 14 million operations by the new judge. It also plants 13 errors in a true record, and five in live runs: buffered sends, double
additions, short writes, and a timeout that is too long or too short. All were caught. The longest wait for an absent peer was 8.7 s, and survivors heard of a crash within 62 ms.

Of three rounds, the first and the last were clean. In the second, the trial of all bindings with seed 711110316 reported `P1-delivered` once. A Python receive had been withdrawn just as its message landed, and the process was then paused for 11 s.
The message went with its session and the receive failed, as [python.md](python.md) decided for the sake of P5. So the bytes had been in the buffer, but the worker wiped the buffer of a failed receive unread.
It now looks first, for Python's withdrawn receive alone. With six long pauses of Python workers, the old checker raised this alarm twice in one run, and the new one not at all in two.
It remains true that such a sender is told of success while the receiving program gets an error.

That first form excused too much, since it did not ask whether anything had been put back. When a planted bug failed receives that had their whole message and were never withdrawn, `P1-delivered` stayed silent.
The worker now leaves a message's stamp in a failed receive's buffer only if a withdrawn attempt had it, and the planted bug is reported. Of two more runs with long pauses one was clean.
The other (seed 1729) raised the alarm for a put-back message of 15 bytes, which is too short to carry a stamp. That false alarm remains.

The changes to fault tests since the last check were read too. One had lost some of its edge: with the mend taken out, the test of a caller that always holds the lock failed 7 times in 10 before its change, and 6 in 13 after.
It now runs five rounds, and failed 6 times in 6.

## A million seeds for the release

These runs of `sennit sim` are of `d311c1e0`. None gave a wrong answer.

| kind | first seed | runs | a live peer was given up in |
|---|---|---|---|
| `faults` | 641000001 | 400,000 | none |
| `faults`, with hubs | 1641000001 | 200,000 | 1641193147 |
| `faults`, with detours | 1000641000001 | 330,000 | none |
| `faults`, with dead relays and a pause | 2000641000001 | 40,000 | 11, of which the first is 2000641002479 |
| `survival` | 641000001 | 10,000 | none |
| `survival`, combined | 1641000001 | 10,000 | none |
| `checkpoints` | 641000001 | 10,000 | none |

In all twelve the network, or one link of it, loses 30% of its packets. Their traces were not read further.

## A write that crawled

**The finding.** `sennit chaos --seed 204954883 --hosts 3 --faults 42 --gap 5 --rate 2000` reported `progress`. Under 30% loss a write of 8.2 MB took 11.6 s, and later accesses to that peer waited behind it.
Nothing failed, and small sends went on, at about 100 ms each.

**The cause.** The record holds no state of the transport, so this comes from runs that crawled nearly as much: `--hosts 3 --rate 2000 --script 2:narrower:1:11.9 0:pause:3.9:4.8 2:pause:15.8:0.4 0:loss:15.85:12.3`,
in a build that printed each session's state and made large writes 25 times as often. The reordering that a receiver reports was lowered only by further late packets, and never by real losses. The fault injector
delays or replays a packet now and then, which takes it to its limit of 20 ms, and there it stays. Every retransmission then waits 25 ms on a path whose round trip is 50 µs, while the lost bytes fill the congestion window.
So a session moves about a window in that time: 2.6 MB/s in the median. The slowest, at 0.9 to 1.1 MB/s, had packets that `narrower` had left at 512 bytes, and in the one that we read the receiver's window was near 20 KB. Why
the window is smaller then was not established. The RTT estimate and the allowance for late ACKs were sound, at about a millisecond or less.

**A mend** is to lower the reported reordering by 1/32 for each retransmission that fills a gap, much as real losses lower [the allowance](tail-loss.md#one-allowance-learned-from-late-answers-and-real-losses).

| nine scripted runs each, on a busy machine | without | with |
|---|---|---|
| longest interval without progress, s | 2.1 to 7.9 | 0.002 to 0.87 |
| a session with a backlog during the loss, MB/s: least, median, most | 0.9, 2.6, 5.2 | 7.5, 17, 34 |

With it, one run of the seed above was clean, and so were 60,000 simulated runs of faults and 1,000 of survival. Simulated nights of 256 to 2,000 ranks, with and without loss, and a recovery of 2,000 gave the same figures to the last digit.
Its price is needless retransmissions where heavy loss meets heavy reordering. Between two simulated transports, with 5% of packets up to 1 ms late, duplicates rose from 0.35% to 0.56% at 1% loss, and from 0.43% to 2.8% at 10%.
No such transfer was slower.

The mend is in. It came after the run on 320 machines, and has [run on 32](real-machines.md#the-run-for-the-release).

## A restart into a black hole

`sennit chaos --hosts 12 --per-host 3 --faults 1000 --rate 1000` was clean at `e6f6c135` with `--seed 29105`. At `1028e231`, with `--seed 29107` and on an overloaded machine, it checked 27 million operations
and found no wrong answer, but **13 needless failures, which are open.** The two that the report shows are of one session, and come about as follows, in seconds.

| time | what happened |
|---|---|
| -6.32 | Rank 34 posts a message for rank 40, at whose address nobody lives. |
| 0 | A new incarnation of rank 40 starts, and within 0.1 s its packets of over 300 bytes are dropped, until 2.56. |
| 0.06 to 0.09 | A session opens all the same. That message and a few atomics succeed. |
| 2.19 | Rank 34 gives rank 40 up, 8.50 s after it began to wait. Rank 40's operations fail with `session_reset`, after only 2.2 s of trouble in its own life. |

So rank 34 took neither the handshake nor the small answers for a proof of life. The second is by design: in doubt only padded answers count, so that one deadline covers any sequence of faults. Why the handshake
did not count is not established. Its answer may have echoed a delayed first hello, and would then be dated at -6.32. Or the rule that [inherited operations keep their deadline](#fresh-seeds-before-the-release) applied,
although that needs an incarnation which had been met before. Two scripted kills followed by `narrower` did not reproduce it, before or after that rule.

A mend must let the deadline start anew once all operations that waited through the silence have ended, and keep it for those that have not.

## A second million seeds

After the last change to the protocol, `1028e231` ran the same kinds from first seeds that are 1,000,000 higher: 414,000, 200,000, 330,000, 40,000, 3,000, 10,000 and 3,000 runs. None gave a wrong answer.
A live peer was given up in 2000642001835 and 2000642011501, again at 30% loss. In 1000642163554, at 30% loss and 27% replay, the first send after the faults failed with `session_reset`. That has not been looked into.
The independent check was repeated at `1028e231` and after the last mend, at `cf9cf2d5`, and both rounds of 24 trials were clean.
