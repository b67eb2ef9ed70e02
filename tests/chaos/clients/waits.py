"""waits.py SEED: a rank of a job of three. Ranks 1 and 2 send arrays, and drop them and their requests at once. Three
threads of rank 0 poll for them with short timeouts. Then all are interrupted in each kind of wait. It logs as calls.hpp
does."""

import contextlib
import gc
import json
import os
import random
import signal
import socket
import sys
import threading
import time

import numpy as np

import sennit

MESSAGES, MOST = 1500, 1 << 16
log = open(f"{os.environ['FOLDER']}/rank-{socket.gethostname()[1:]}-{os.getpid()}", "a", buffering=1)
lock, taken = threading.Lock(), []


def note(what, **fields):
    with lock:
        log.write(json.dumps(dict(fields, what=what, at=time.monotonic_ns())) + "\n")


def payload(sender, number):
    return np.arange(1 + number * 7919 % (MOST >> number % 16), dtype="i8") * sender + number


def send():
    sent = job.counter()
    for number in range(MESSAGES):
        job.send(0, 1, payload(job.rank, number), counter=sent)
        if number % 20 == 0:
            gc.collect()
        np.full(payload(job.rank, number).size, -1)  # which takes the memory, if that was freed
        sent.wait(max(0, number - 50))
        time.sleep(0.01)
    sent.wait(MESSAGES)


def poll(thread):
    buffer = np.zeros(MOST + 1, "i8")
    while len(taken) < 2 * MESSAGES:
        with contextlib.suppress(sennit.TimedOut):
            done = job.receive(dice.choice([1, 2, sennit.ANY_PEER]), 1, buffer).wait(dice.choice([0, 1e-4, 1e-3, 0.02]))
            number = int(buffer[0])
            note(
                "took",
                thread=thread,
                sender=done.peer,
                number=number,
                right=np.array_equal(buffer[: done.size // 8], payload(done.peer, number)),
            )
            taken.append(number)


def interrupt(name, wait):
    """Another thread can only tick, and send the signal, if the wait has released the GIL. Else the alarm ends it."""
    ticks = []

    def tick():
        for _ in range(10):
            time.sleep(0.02)
            ticks.append(time.monotonic_ns())
        os.kill(os.getpid(), signal.SIGINT)

    signal.alarm(20)
    threading.Thread(target=tick).start()
    try:
        wait()
    except KeyboardInterrupt:
        note("interrupted", wait=name, ticks=len(ticks), late=time.monotonic_ns() - ticks[-1])
    signal.alarm(0)


signal.signal(signal.SIGINT, signal.default_int_handler)
with sennit.join() as job:
    dice = random.Random(f"{sys.argv[1]} {job.rank}")
    note("entered", rank=job.rank, messages=MESSAGES)
    threads = (
        [threading.Thread(target=poll, args=[thread]) for thread in range(3)]
        if job.rank == 0
        else [threading.Thread(target=send)]
    )
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    job.barrier()
    unmatched = job.send((job.rank + 1) % 3, 2, b"x")
    interrupt("receive", job.receive((job.rank + 1) % 3, 3, bytearray(1)).wait)
    interrupt("counter", lambda: job.counter().wait(1))
    interrupt("event", lambda: job.next_event(None))
    interrupt("write", lambda: job.next_write().wait())
    interrupt("send", unmatched.wait)
    job.barrier()
    job.receive((job.rank - 1) % 3, 2, bytearray(1)).wait()
    unmatched.wait()
    note("finished")
