"""The main thread ends while daemon threads are in every kind of blocking call, or are raising errors."""

import asyncio
import contextlib
import threading
import time

import sennit

job = sennit.join()
counter = job.counter()


def repeat(call):
    while True:
        with contextlib.suppress(sennit.Error):
            call()


async def receive():
    await job.receive(sennit.ANY_PEER, 2, bytearray(8))


for each in (
    lambda: job.receive(sennit.ANY_PEER, 1, bytearray(8)).wait(),
    lambda: job.send(0, 1, b"x").wait(),
    lambda: counter.wait(1, 0.001),
    lambda: job.next_event(0.001),
    job.flush,
    lambda: asyncio.run(receive()),
):
    threading.Thread(target=repeat, args=(each,), daemon=True).start()
time.sleep(0.2)
