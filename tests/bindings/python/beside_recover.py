"""Other threads use the job in every way while the main thread recovers again and again, at times under Ctrl-C."""

import asyncio
import contextlib
import os
import signal
import threading
import time

import numpy as np

import sennit

EPOCHS = 60
job = sennit.join(survive=True)
pids = job.all_gather(os.getpid())
other, stopping, unexpected = 1 - job.rank, False, []
region = job.register(np.zeros(1, np.int64), key=1)


async def events():
    async for _ in job.events():
        pass


def repeat(call):
    while not stopping:
        try:
            call()
        except (sennit.PeerFailed, sennit.TryAgain, TimeoutError):
            pass
        except Exception as error:
            unexpected.append(error)
        time.sleep(0.0005)


calls = [
    lambda: job.inject(other, 1, b"x"),
    lambda: job.flush(0.01),
    lambda: job.receive(other, 1, bytearray(1)).wait(0.01),
    lambda: job.receive(other, 1, bytearray(1)).done(),
    lambda: job.peek(other, 1, claim=True),
    lambda: job.fetch_add(other, sennit.RemoteAddress(1), 1).wait(),
    lambda: job.next_write().wait(0.01),
    lambda: job.next_event(0.01),
    lambda: asyncio.run(asyncio.wait_for(events(), 0.2)),
    lambda: (job.statistics(), job.address, job.route(other), len(job.peers), job.peers.address_of(other)),
    lambda: (job.world.rank, job.world.size, job.world.job_rank(0), job.rank, job.size, job.epoch),
]
threads = [threading.Thread(target=repeat, args=(call,)) for call in calls]
for thread in threads:
    thread.start()
while job.epoch < EPOCHS:
    try:
        job.barrier()
        if job.rank == 0:
            job.revoke()
        job.barrier()
    except sennit.PeerFailed:
        job.recover()
stopping = True
for thread in threads:
    thread.join()
assert not unexpected, unexpected

# Rank 0's signal comes just before rank 1 is ready, so that its recovery ends before the handler has run.
signal.signal(signal.SIGINT, signal.default_int_handler)
with contextlib.suppress(sennit.PeerFailed):
    job.barrier()
if job.rank == 1:
    with contextlib.suppress(sennit.PeerFailed):
        job.next_write().wait()
    time.sleep(0.21)
    os.kill(pids[0], signal.SIGINT)
else:
    with contextlib.suppress(KeyboardInterrupt):
        job.recover()
        raise AssertionError("the signal was ignored")
assert job.recover(timeout=30) == ([], []) and job.epoch == EPOCHS + 1
job.finish()
os.write(1, f"ok {job.rank} of {job.size}\n".encode())
