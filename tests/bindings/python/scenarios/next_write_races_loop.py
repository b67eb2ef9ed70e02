"""Rank 1 makes numbered writes. One thread of rank 0 takes them with `next_write`, while another serves messages in
an event loop."""

import asyncio
import contextlib
import os
import sys
import threading

import numpy as np

import sennit

COUNT = 100_000
job = sennit.join()
region = job.register(np.zeros(1))
remote = job.all_gather(region.remote)[0]


def chat():
    with contextlib.suppress(sennit.Error):
        while True:
            job.send(0, 1, b"x").wait()


async def serve():
    with contextlib.suppress(sennit.Error):
        while True:
            await job.receive(1, 1, bytearray(1))


if job.rank == 1:
    threading.Thread(target=chat, daemon=True).start()
    for first in range(0, COUNT, 20):
        for write in [job.write(0, remote, b"x", immediate=first + i) for i in range(20)]:
            write.wait()
else:
    if sys.argv[1] == "with_loop":
        threading.Thread(target=lambda: asyncio.run(serve()), daemon=True).start()
    got = [job.next_write().wait().immediate for _ in range(COUNT)]
    print(sum(earlier > later for earlier, later in zip(got, got[1:])), flush=True)
job.barrier()
os._exit(0)
