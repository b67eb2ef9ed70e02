"""The shortest poll gets a message that its sender has been told to hold, although asking for it takes a round trip.

Rank 1 is stopped for the first 10 ms of each poll, which stands for the network's delay. The arguments are the way to
poll, and the tag bits to ignore.
"""

import asyncio
import contextlib
import os
import signal
import sys
import threading
import time
from pathlib import Path

import sennit

job = sennit.join(unexpected_messages=16)
pid = job.all_gather(os.getpid())[1]
loop = asyncio.new_event_loop()
poll = {
    "wait": lambda request: request.wait(0),
    "wait_for": lambda request: loop.run_until_complete(asyncio.wait_for(request, 1e-3)),
    "drop": lambda request: request.wait() if request.done() else request.close(),
    "done": lambda request: request.wait() if request.done() else None,
}[sys.argv[1]]
if job.rank == 1:
    for send in [job.send(0, tag, b"x") for tag in [2] * 100 + [1]]:
        send.wait()
else:
    while job.peek(1, 1).wait() is None:
        pass
    assert job.statistics()["unexpected_held"] > 0
    deadline, done = time.monotonic() + 30, None
    while done is None:
        assert time.monotonic() < deadline
        time.sleep(0.01)
        os.kill(pid, signal.SIGSTOP)
        while any(task.read_text().rsplit(") ")[-1][0] != "T" for task in Path(f"/proc/{pid}/task").glob("*/stat")):
            os.sched_yield()
        (delay := threading.Timer(0.01, os.kill, (pid, signal.SIGCONT))).start()
        request = job.receive(1, 1, bytearray(1), ignore=int(sys.argv[2]))
        with contextlib.suppress(TimeoutError):
            done = poll(request)
        delay.join()
    for _ in range(100):
        job.receive(1, 2, bytearray(1)).wait()
job.barrier()
os.write(1, f"ok {job.rank} of {job.size}\n".encode())
