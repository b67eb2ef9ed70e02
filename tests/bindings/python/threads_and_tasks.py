"""Two ranks send numbered messages. In rank 0, threads and the tasks of two event loops compete for them with random
patterns.

Their waits time out or are cancelled, and their polls are closed, at random. Each message must be had once, and none
may be older than one that the program already had from a receive which could have matched both. The argument is a seed;
with an odd one senders hold messages.
"""

import asyncio
import collections
import contextlib
import os
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import sennit
from sennit import ANY_PEER

COUNT, LARGE, EITHER_TAG = 1500, 60_000, 3
seed = int(sys.argv[1])
draw = random.Random(seed)
job = sennit.join(**({"unexpected_messages": 16} if seed % 2 else {}))
got, floors, lock, failed = set(), collections.defaultdict(int), threading.Lock(), threading.Event()


def send_all():
    window = collections.deque()
    for number in range(COUNT):
        window.append(job.send(0, draw.choice((1, 2)), np.full(draw.choice((1, 1, 500, LARGE)), number, np.int64)))
        while len(window) > draw.choice((0, 3, 40)):
            window.popleft().wait()
    for send in window:
        send.wait()


def going_on():
    return len(got) < 2 * COUNT and not failed.is_set()


def short_time():
    return draw.choice((1e-6, 1e-4, 1e-3))


class Attempt:
    def __init__(self, buffer):
        self.buffer, self.source = buffer, draw.choice((1, 2, ANY_PEER))
        self.tag, self.ignore = draw.choice(((1, 0), (2, 0), (0, EITHER_TAG), (0, EITHER_TAG)))
        with lock:
            self.floors = floors.copy()

    def receive(self):
        return job.receive(self.source, self.tag, self.buffer, self.ignore)

    def claim(self):
        return job.peek(self.source, self.tag, self.ignore, claim=True)

    def take_claimed(self, claimed):
        if claimed is not None:
            self.take(job.receive_claimed(claimed, self.buffer).wait())

    def take(self, done):
        number = int(self.buffer[0])
        assert (self.buffer[: done.size // 8] == number).all(), "a message is corrupt"
        assert number >= self.floors[done.peer, done.tag], "a message is out of order"
        with lock:
            assert (done.peer, number) not in got, "a message came twice"
            got.add((done.peer, number))
            for tag in (1, 2) if self.ignore else (done.tag,):
                floors[done.peer, tag] = max(floors[done.peer, tag], number)


def block(attempt):
    timeout = draw.choice((0, short_time()))
    if (way := draw.randrange(5)) == 0:
        attempt.take_claimed(attempt.claim().wait(timeout))
    elif way == 1:
        with contextlib.closing(attempt.receive()) as request:
            if request.done():
                attempt.take(request.wait())
            time.sleep(timeout)
    else:
        attempt.take(attempt.receive().wait(timeout))


def thread():
    buffer = np.zeros(LARGE, np.int64)
    while going_on():
        with contextlib.suppress(TimeoutError):
            block(Attempt(buffer))
        time.sleep(draw.choice((0, short_time())))


async def task():
    buffer = np.zeros(LARGE, np.int64)
    while going_on():
        attempt, way = Attempt(buffer), draw.randrange(6)
        with contextlib.suppress(TimeoutError, asyncio.CancelledError):
            if way == 0:
                attempt.take(await asyncio.wait_for(attempt.receive(), draw.choice((0, short_time()))))
            elif way == 1:
                async with asyncio.timeout(short_time()):
                    attempt.take(await attempt.receive())
            elif way == 2:
                attempt.take_claimed(await asyncio.wait_for(attempt.claim(), short_time()))
            elif way == 3:
                block(attempt)
            else:
                waiting = asyncio.ensure_future(attempt.receive())
                for _ in range(draw.randrange(4)):
                    await asyncio.sleep(0)
                time.sleep(draw.choice((0, short_time())))  # The loop is busy.
                waiting.cancel()
                attempt.take(await waiting)
        await asyncio.sleep(0)


async def tasks():
    try:
        await asyncio.gather(task(), task(), task())
    except Exception:
        failed.set()  # The other tasks would ignore their cancellation.
        raise


def event_loop():
    asyncio.run(tasks())


if job.rank != 0:
    send_all()
else:
    with ThreadPoolExecutor(4) as pool:
        workers = [pool.submit(work) for work in (thread, thread, event_loop, event_loop)]
        for worker in workers:
            worker.add_done_callback(lambda ended: ended.exception() and failed.set())
    for worker in workers:
        worker.result()
job.barrier()
os.write(1, f"ok {job.rank} of {job.size}\n".encode())
