"""Threads of rank 0 wait for, poll, count and drop receives, while rank 1 sends, and revokes one epoch after another.
The arguments are a seed and the number of epochs.

No message may come twice, out of order, or to a receive of a later epoch. A counter must never fall, and must count
just what was had.
"""

import asyncio
import contextlib
import os
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import sennit

LARGE, MESSAGES, EPOCH_ENDS = 20_000, 1, 2
epochs, draw = int(sys.argv[2]), random.Random(sys.argv[1])
job = sennit.join(survive=True, log="off")
had, counters, stop = set(), [], threading.Event()


def short_time():
    return draw.choice((0, 1e-5, 1e-3))


def by_wait(post, counter, _):
    post().wait(short_time())


def by_wait_for(post, counter, _):
    async def receive():
        await asyncio.wait_for(post(), short_time())

    asyncio.run(receive())


def by_counter(post, counter, successes):
    errors = counter.errors
    post()
    while counter.value == successes:
        if counter.errors != errors:
            raise TimeoutError
        with contextlib.suppress(TimeoutError, sennit.PeerFailed):
            counter.wait(successes + 1, short_time())


def work():
    buffer, counter, successes, last = np.zeros(LARGE, np.int64), job.counter(), 0, -1
    counters.append(counter)
    while not stop.is_set():
        epoch = job.epoch
        with contextlib.suppress(TimeoutError, sennit.PeerFailed):
            draw.choice((by_wait, by_wait_for, by_counter))(
                lambda: job.receive(1, MESSAGES, buffer, counter=counter), counter, successes
            )
            sent_in, number = map(int, buffer[:2])
            assert sent_in >= epoch and number > last and number not in had, (epoch, sent_in, last, number)
            had.add(last := number)
            successes += 1
        assert counter.value == successes, (counter.value, successes)


def monitor():
    values = {}
    while not stop.wait(0.001):
        for counter in counters:
            assert (value := counter.value) >= values.get(counter, 0)
            values[counter] = value


def run(function):
    try:
        function()
    except BaseException:
        sys.excepthook(*sys.exc_info())
        os._exit(1)


def send_in_epoch(first, count):
    sends = []
    for number in range(first, first + count):
        data = np.zeros(draw.choice((2, 2, LARGE)), np.int64)
        data[:2] = job.epoch, number
        sends.append(job.send(0, MESSAGES, data))
    return sends


if job.rank == 0:
    sys.setswitchinterval(1e-5)
    with ThreadPoolExecutor(4) as threads:
        for function in work, work, work, monitor:
            threads.submit(run, function)
        for _ in range(epochs):
            with contextlib.suppress(sennit.PeerFailed):
                job.receive(1, EPOCH_ENDS, bytearray()).wait()
            job.recover()
        job.barrier()
        while not had.issuperset(range(epochs * 100, epochs * 100 + 100)):  # No recovery has come since they were sent.
            time.sleep(0.01)
        stop.set()
        job.revoke()
else:
    for epoch in range(epochs):
        draw.choice(send_in_epoch(epoch * 100, 100)).wait()
        job.recover()
    for send in send_in_epoch(epochs * 100, 100):
        send.wait()
    job.barrier()
    with contextlib.suppress(sennit.PeerFailed):
        job.receive(0, EPOCH_ENDS, bytearray()).wait()
job.recover()
job.finish()
os.write(1, f"ok {job.rank} of {job.size}\n".encode())
