# Encryption by default

**Problem.** With default settings another user of a machine [read a job's messages](bugs/dead_ranks_port_leaks_payloads.md) by binding a dead rank's port.

| option | verdict |
|---|---|
| Hold the port | A witness does that already, and dies with the rest of its machine's processes. |
| Stop sending to a silent peer sooner | The first packets after the death still leak. |
| Mask payloads with something cheaper than AES-GCM | That is a cipher of our own, and leaves forgery open (K24). |
| Encrypt | Taken. |

**Three values.** `SENNIT_ENCRYPT=1` has always refused a key that `mpirun` sent in the clear, and so needs the same key file on all machines. As the default, that would stop every
MPI job without a shared home. So the default, `auto`, encrypts with whichever key the launcher gives. A plain `bool` could not tell a program's `settings.encrypt = true` from the
default, and would have weakened such programs silently. `std::optional<bool>` would have made `if (settings.encrypt)` true for `false`. Hence the class `OnByDefault`.

**What the new default uncovered.**

- An idle peer took 130 bytes, against the promised 128, because its replay floor had an array of its own. The floor is needed only while the session is idle, and its pointer
  to an active session only while it is not, so they now share a word (`ActiveLink`). A floor of 40 bits would have wrapped within days.
- A simulated incast of 999 messages of 4 KiB takes 2.25 times the ideal time, against 1.12 without encryption. The first guess was an allowance counted in the wrong bytes. In fact the
  999 first requests, each 24 bytes longer, overflow a switch's queue of 128 KiB, and 2% of the packets are dropped. That is recorded as a cost, and nothing was tuned. The test of that limit
  keeps the mode in which it was written, and its encrypted twin is an expected failure.
- Tests that read or forge packets, the simulated meshes, and the conformance suite's plain networks also keep their mode, so that the short path is still tested.

**Verdicts on the other recorded weaknesses,** model-labelled:

| row | verdict |
|---|---|
| K24, K25, K30 | Fixed. A replayed survey still draws its answers, but they are encrypted, and go only to the first asker. |
| K26 | Open by default, and closed by `SENNIT_ENCRYPT=1`. Machines that share no secret beforehand have only the launcher's channel, and whoever controls that channel can start programs as the user anyway. |
| K27, K29, K32 | Beyond one shared key: its holders are the job. Jobs that must be kept from each other need keys of their own. |
| K28 | Open. It takes the key, and overloaded cores. |
| K31 | No key can reserve a port or a name in the kernel. The job gets an error, and nothing is read. |
| K33 | Unpickling is torch's, or is asked for. A raw `clone` runs no handler by which the library could learn of it. |

**Cost.** The night, in seconds, as the median and range of three runs of each commit in turn, on 32 cores of an AMD EPYC. Commit f6ba577e also has the other fixes of the data path up to then: single
stores, seats in the handshake, capped pools and `ActiveLink`. The host was busy during its slowest run at 3 x 8.

| | c69290e7 | f6ba577e | f6ba577e with `SENNIT_ENCRYPT=0` |
|---|---|---|---|
| `clean`, 4 x 2 | 0.702 (0.559-0.716) | 0.966 (0.940-0.971) | 0.565 (0.562-0.583) |
| `lossy`, 4 x 2 | 0.343 (0.314-0.354) | 0.366 (0.342-0.474) | 0.307 (0.292-0.332) |
| `shallow`, 4 x 2 | 0.846 (0.828-0.869) | 0.883 (0.837-0.887) | 0.854 (0.806-0.877) |
| `clean`, 3 x 8 | 1.14 (1.14-1.19) | 1.75 (1.55-2.36) | 1.24 (1.06-1.74) |

A second comparison, of c69290e7 with 506d3340, adds the leases of ports and the changes to queues and collectives. `clean` at 4 x 2 went from 0.642 (0.611-0.672) to 1.01 (0.955-1.42), or to
0.728 (0.632-0.783) without encryption. `lossy` went from 0.347 (0.326-0.437) to 0.505 (0.396-0.518), or to 0.403 (0.325-0.403). Messages of 8 bytes through shared memory went from 8.18 (6.61-8.58)
to 8.35 (6.38-8.38) million a second.

## Collectives, PyTorch and Python

c69290e7 and cffbd21f ran three times each, in turn, on an otherwise idle machine of 32 cores. The commands were `bench/run collectives` and `bench/run torch` with `-s 4x1 -n clean`, and `bench/run python`. These are medians and ranges.

| | c69290e7 | cffbd21f | cffbd21f with `SENNIT_ENCRYPT=0` |
|---|---|---|---|
| all-reduce of 8 bytes, µs | 41 (32-50) | 56 (47-61) | 49 (39-49) |
| all-reduce of 4 MiB, ms | 4.5 (4.1-4.8) | 6.8 (6.4-7.2) | 4.1 (3.9-4.2) |
| torch's all-reduce of 1 MB, ms | 2.0 (1.8-2.2) | 3.6 (3.4-3.8) | 2.1 (1.9-2.3) |
| torch's all-reduce of 25 MB, ms | 23.6 (23.3-24.1) | 30.8 (30.6-32.5) | 25.0 (24.1-25.6) |
| a training step with 25 MB of weights, ms | 403 (398-412) | 438 (427-449) | 444 (398-487) |
| Python's ping-pong of 1 MiB over `udp`, GB/s | 3.1 (2.6-3.1) | 1.3 (1.2-1.4) | |
| the same over `shm`, GB/s | 6.0 (4.1-7.6) | 4.0 (3.7-7.3) | |

Without encryption every range overlaps the old one, so the other fixes cost less than these runs can show.

## The night after the longer header

c69290e7 and ad95dd02 ran three times each, in turn, on an otherwise idle machine of 32 cores. The command was `bench/run compare -s 4x2`, with 500 steps on `clean` and 100 on `lossy`.

| | c69290e7 | ad95dd02 | ad95dd02 with `SENNIT_ENCRYPT=0` |
|---|---|---|---|
| `clean`, s | 0.715 (0.597-0.719) | 1.11 (1.09-1.16) | 0.684 (0.681-0.689) |
| `lossy`, s | 0.350 (0.314-0.419) | 0.462 (0.433-0.496) | 0.383 (0.347-0.388) |
| `sennit bench latency`, 8 bytes in shared memory, µs | 0.31 (0.27-0.38) | 0.37 (0.35-0.39) | |
