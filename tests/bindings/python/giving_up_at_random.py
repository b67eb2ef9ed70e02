"""Two ranks send numbered messages. Rank 0 asks with random patterns and buffers, and gives up in every way that there
is.

The argument is a seed. With an odd one the senders are told to hold messages, and with 2 or 3 of every four a second
thread polls too.
"""

import asyncio
import collections
import contextlib
import os
import random
import sys
import threading
import time

import numpy as np

import sennit
from sennit import ANY_PEER

COUNT, LARGE, EITHER_TAG = 1500, 60_000, 3
seed = int(sys.argv[1])
draw = random.Random(seed)
job = sennit.join(**({"unexpected_messages": 16} if seed % 2 else {}))
shared, got, floors = np.zeros(LARGE, np.int64), set(), collections.defaultdict(int)


def send_all():
    window = collections.deque()
    for number in range(COUNT):
        window.append(job.send(0, draw.choice((1, 2)), np.full(draw.choice((1, 1, 500, LARGE)), number, np.int64)))
        while len(window) > draw.choice((0, 3, 40)):
            window.popleft().wait()
    for send in window:
        send.wait()


class Attempt:
    def __init__(self):
        self.buffer = draw.choice((shared, np.empty_like(shared)))
        tag, self.ignore = draw.choice(((1, 0), (2, 0), (0, EITHER_TAG), (0, EITHER_TAG)))
        self.request = job.receive(draw.choice((1, 2, ANY_PEER)), tag, self.buffer, self.ignore)

    def take(self, done):
        number = int(self.buffer[0])
        assert (self.buffer[: done.size // 8] == number).all(), "a message is corrupt"
        assert number >= floors[done.peer, done.tag] and (done.peer, number) not in got, "a message is out of order"
        got.add((done.peer, number))
        for tag in (1, 2) if self.ignore else (done.tag,):
            floors[done.peer, tag] = max(floors[done.peer, tag], number)


async def receive_all():
    while len(got) < 2 * COUNT:
        attempt, way = Attempt(), draw.randrange(7)
        with contextlib.suppress(TimeoutError, asyncio.CancelledError):
            if way == 0:
                attempt.take(attempt.request.wait(draw.choice((0, 1e-5, 1e-3))))
            elif way == 1 and attempt.request.done():
                attempt.take(attempt.request.wait())
            elif way == 2:
                attempt.take(await asyncio.wait_for(attempt.request, draw.choice((0, 1e-5, 1e-3))))
            elif way == 3:  # All but one of several are dropped, in any order.
                several = [attempt, Attempt(), Attempt(), Attempt()]
                time.sleep(draw.choice((0, 1e-4)))
                draw.shuffle(several)
                attempt, several = several[0], None
                attempt.take(attempt.request.wait(1e-4))
            elif way == 4:
                attempt.request.close()
                job.peek(ANY_PEER, 0, EITHER_TAG, claim=True)
            elif way == 5:
                task = asyncio.ensure_future(attempt.request)
                for _ in range(draw.randrange(4)):
                    await asyncio.sleep(0)
                task.cancel()
                attempt.take(await task)
            else:
                time.sleep(draw.choice((0, 1e-4)))


async def poll_in_vain():
    while len(got) < 2 * COUNT:
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(job.receive(1, 8, bytearray(1)), 0.001)
        with contextlib.suppress(TimeoutError):
            job.receive(2, 12, bytearray(1)).wait(0.002)


if job.rank != 0:
    send_all()
else:
    if seed % 4 > 1:
        (poller := threading.Thread(target=lambda: asyncio.run(poll_in_vain()), daemon=True)).start()
    asyncio.run(receive_all())
    if seed % 4 > 1:
        poller.join()
job.barrier()
os.write(1, f"ok {job.rank} of {job.size}\n".encode())
