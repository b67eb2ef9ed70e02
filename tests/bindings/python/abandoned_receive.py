"""The message of a receive that was given up outlives a `refresh` ("restart"), but no recovery ("epoch").

It is tried with a request that is dropped before that, with one that is dropped after, with one whose buffer is reused,
and with one that was kept posted after a timeout, whose completion no wait has taken.
"""

import contextlib
import os
import sys
import time

import sennit

by_recovery = sys.argv[1] == "epoch"
restarted = os.environ["SENNIT_JOB_RESTARTS"] != "0"
job = sennit.join(survive=by_recovery)
TAGS, LATE = range(4), 3

if job.rank == 0:
    assert not restarted
    buffers = [bytearray(3) for _ in TAGS]
    requests = [job.receive(1, tag, buffers[tag], keep_posted=tag == LATE) for tag in TAGS]
    for tag in TAGS:
        assert not requests[tag].done()
    with contextlib.suppress(sennit.TimedOut):
        requests[LATE].wait(0)
    buffers[LATE] = bytearray(3)
    job.barrier()
    job.receive(1, 8, bytearray()).wait()
    requests[0] = None
    job.inject(1, 9, b"")
elif not restarted:
    job.barrier()
    for tag in (*TAGS[:LATE], 8):
        job.send(0, tag, b"old" if tag in TAGS else b"").wait()
    job.receive(0, 9, bytearray()).wait()
    job.send(0, LATE, b"old").wait()
    if not by_recovery:
        os._exit(1)

if by_recovery:
    with contextlib.suppress(sennit.PeerFailed):
        job.barrier()
    job.recover()
while job.rank == 0 and not by_recovery and not job.refresh():
    time.sleep(0.02)

if job.rank == 0:
    requests[1] = None
    fresh = [job.receive(1, tag, buffers[tag]) for tag in TAGS]
    del requests
    job.barrier()
    for request in fresh:
        request.wait()
    if not by_recovery:
        assert buffers == [b"old"] * 4, buffers
        for tag in TAGS:
            job.receive(1, tag, buffers[tag]).wait()
    assert buffers == [b"new"] * 4, buffers
else:
    job.barrier()
    for tag in TAGS:
        job.send(0, tag, b"new").wait()
job.barrier()
if by_recovery:
    job.finish()
os.write(1, f"ok {job.rank} of {job.size}\n".encode())
