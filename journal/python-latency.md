# The cost of a message in Python

**The problem.** A blocking ping-pong through the Python package was [the slowest of any interface](applications.md): 0.2 to 0.5 of the speed of mpi4py over TCP or UCX.
In a profile of a send and a receive within one process, the library had 6% of the samples. The interpreter had 45%, and pybind11 with its allocations had most of the rest.
**Small messages now take a quarter to a half less time. They are still two to four times slower than mpi4py's, and large ones have hardly changed.**

## What each step gains

`bench/run python-latency` gives µs for one way, as the median and range of five runs in turns. It had eight cores of an idle Zen 3 (AMD EPYC, family 25, model 1), builds with LTO, default settings and the `clean` network. No run was left out.

| two hosts | before | steps 1 and 2 | and step 3, as it is now | and the trial | mpi4py over TCP | over UCX |
|---|---|---|---|---|---|---|
| 8 B | 26.7 (23.7-27.9) | 19.3 (18.8-19.9) | **17.4** (16.6-18.0) | 16.1 (15.9-17.6) | 9.74 (9.06-11.7) | 8.17 (7.72-10.7) |
| 4 KiB | 38.6 (34.5-40.2) | 29.0 (27.5-29.7) | **26.7** (25.2-29.2) | 25.1 (23.7-27.3) | 9.96 (9.79-13.6) | 9.42 (8.64-12.2) |
| 16 KiB | 45.3 (40.6-45.4) | 36.9 (36.3-38.7) | **34.9** (31.6-35.2) | 32.6 (30.4-37.8) | 12.7 (11.8-21.1) | 13.5 (10.6-17.1) |
| 256 KiB | 146 (123-154) | 139 (116-139) | **137** (112-147) | 129 (108-143) | 70.0 (65.5-103) | 74.3 (72.8-114) |
| 1 MiB | 479 (348-504) | 467 (361-474) | **484** (360-516) | 473 (349-496) | 191 (171-379) | 275 (233-399) |

| one host | before | steps 1 and 2 | and step 3, as it is now | and the trial | mpi4py over `vader` | over UCX |
|---|---|---|---|---|---|---|
| 8 B | 5.46 (5.37-6.50) | 3.17 (2.96-4.38) | **2.86** (2.70-3.18) | 2.98 (2.31-3.54) | 0.93 (0.68-1.29) | 0.74 (0.58-1.01) |
| 4 KiB | 5.70 (5.07-7.19) | 3.50 (3.45-4.75) | **3.30** (2.91-3.95) | 3.25 (2.47-3.98) | 5.39 (3.91-5.53) | 1.08 (1.00-2.36) |
| 16 KiB | 7.66 (6.26-9.81) | 4.63 (4.53-6.58) | **4.09** (3.90-4.77) | 4.76 (3.58-5.53) | 8.24 (6.11-8.64) | 1.89 (1.79-4.97) |
| 256 KiB | 28.4 (25.4-36.2) | 25.0 (20.5-27.5) | **22.3** (22.0-25.8) | 25.1 (21.8-26.1) | 71.0 (34.0-86.6) | 18.0 (16.7-52.8) |
| 1 MiB | 92.3 (82.8-125) | 83.4 (77.9-88.8) | **78.6** (75.1-83.2) | 82.7 (77.1-104) | 243 (117-514) | 63.0 (61.3-237) |

The floor is the same blocking ping-pong in C++. For 8 bytes it took 7.6 to 8.1 µs by UDP over the loopback adapter, and 0.5 to 0.9 by shared memory.

1. **Cheaper crossings** (`bindings/python/src/direct.hpp`). A request and a completion are plain objects of Python's C API, and their members, `send`, `inject` and `receive` are called without pybind11's dispatcher. pybind11 still converts arguments and exceptions, and no logic has moved.
   By itself, in an earlier series on such a machine, this took 8 bytes from 26.8 (25.4-31.9) to 20.7 (19.9-21.2) µs between hosts, and from 7.12 (4.98-7.60) to 3.61 (3.19-6.69) within one.
2. **Fewer slow calls in Python:** `super()`, `typing.cast`, and an `isinstance` that fails. In that series it gave 20.3 (19.5-24.3) and 2.81 (2.78-5.55), which is within the noise. Within one process on a busy Zen 5, the best times for a send and a receive were 7.7 µs before, 3.7 after step 1 and 3.5 after this one.
3. **No look at the sockets between a message and its answer.** A blocking send ends when the answer brings its ACK, so the receive that follows matches at once. Its wait asked the queue for 16 completions, and a queue that has fewer reads the sockets first. A wait for the endpoint's only operation now asks for one.
   All that can stay behind in the queue is a remote write or the notice of a revocation, as if it had come a moment later.

## What was not done

- **One crossing for a whole wait.** The first guess was that there were too many crossings. But they need not be dear, and a receive's wait cannot be a C function. Python runs signals' handlers as a C function returns, so Ctrl-C could then take away a message that had been accepted. The last step must stay an assignment in a Python frame.
- **The trial: Python's helpers written out in their callers,** and `wait` and `_result` copied into `Receive`, so that the interpreter's caches each see one class. It gains 6% between hosts, where the ranges overlap, and nothing within one. It repeats logic, so it is only [a patch](patches/python-inlined.patch), and no tests were run with it.

## Where the rest goes

Python adds about 2 µs to C++ within a host, and 9 between hosts, where it runs the same code. Profiles there still put most of the addition in the interpreter. Our guess is that system calls leave its caches and branch predictions cold, but the machines have no counters to show it.
A message still passes through about twenty Python frames, against none in mpi4py. The next step would be to make `Endpoint.send`, `Endpoint.receive` and the public request in C++, which would leave four.
From 4 KiB on, much of the gap is the library's own: 16 KiB take 19 µs by `sennit bench latency`, and [mpi4py over Sennit](applications.md) is about as slow with large messages.
