"""A thread takes two messages of one sender, while a task that had matched the first of them is cancelled."""

import asyncio
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import sennit


async def trial(sender, receiver, thread):
    def take():
        buffer = bytearray(1)
        receiver.receive(sennit.ANY_PEER, 1, buffer).wait(20)
        return buffer[0]

    task = asyncio.ensure_future(receiver.receive(sennit.ANY_PEER, 1, bytearray(1)))
    await asyncio.sleep(0)
    takes = [thread.submit(take) for _ in range(2)]
    for number in (1, 2):
        sender.send(receiver.address, 1, bytes([number])).wait(20)
    time.sleep(1)  # The loop is busy.
    task.cancel()
    return [await asyncio.wrap_future(each) for each in takes]


with sennit.Endpoint() as sender, sennit.Endpoint() as receiver, ThreadPoolExecutor(1) as thread:
    got = asyncio.run(trial(sender, receiver, thread))
print("[1, 2] were sent, and the thread got", got)
sys.exit(got != [1, 2])
