"""Threads and tasks compete for the messages of processes that close or are killed. The arguments are a seed and the
number of senders' lives.

They wait, poll, claim, gather and count, and give up by timeouts, cancellations, a signal's handler and the collector.
Some buffers are too small. Each confirmed message must be had once, and whole unless the buffer that shows it is too
small. None may come after a later message, or its sender's end, that a receive which could have matched it has shown.
Each counter must count just what was had.
"""

import asyncio
import collections
import contextlib
import gc
import math
import random
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import sennit
from sennit import ANY_PEER

PER_LIFE, LARGE, EITHER_TAG, CONFIRMED, CUT = 400, 40_000, 3, 1, 2
CARELESS = 4  # The tag of receives that are left unwatched, and so may be passed. Only they may be overtaken.
seed, lives = int(sys.argv[1]), int(sys.argv[2])
draw = random.Random(" ".join(sys.argv))
provider, holds, restarts = ("shm", "udp")[seed % 2], seed % 4 > 1, seed % 8 > 3


def send_all(life, receiver, address, path):
    def note(number, send):
        try:
            send.wait()
            outcomes[number] = CONFIRMED
        except sennit.Truncated:
            outcomes[number] = CUT

    outcomes, window = np.memmap(path, np.uint8), collections.deque()
    with sennit.Endpoint(address or None, providers=provider, log="off") as sender:
        print(sender.address, flush=True)
        for number in range(int(life) * PER_LIFE, (int(life) + 1) * PER_LIFE):
            data = np.full(draw.choice((1, 1, 500, LARGE)), number, np.int64)
            window.append((number, sender.send(receiver, draw.choice((1, 1, 2, 2, CARELESS)), data)))
            while len(window) > draw.choice((0, 3, 40)):
                note(*window.popleft())
        for each in window:
            note(*each)


if len(sys.argv) > 3:
    sys.exit(send_all(*sys.argv[3:]))

endpoint = sennit.Endpoint(providers=provider, log="off", **({"unexpected_messages": 16} if holds else {}))
file = tempfile.NamedTemporaryFile()
outcomes = np.memmap(file.name, np.uint8, "w+", shape=lives * PER_LIFE)
had, cut_unseen, lock, stop = set(), set(), threading.Lock(), threading.Event()
addresses, counters = {}, []
floors = collections.defaultdict(int)  # By life and tag: no older message may come.
this_thread = threading.local()


class Interrupt(BaseException):
    is_welcome = False


def interrupt(_, frame):
    if Interrupt.is_welcome and frame.f_code.co_filename.endswith("sennit/request.py"):
        Interrupt.is_welcome = False
        time.sleep(draw.choice((0, 1e-3)))
        raise Interrupt


def short_time():
    return draw.choice((0, 1e-6, 1e-4, 1e-3))


class Worker:
    def __init__(self):
        self.buffer, self.counter, self.successes = np.zeros(LARGE, np.int64), endpoint.counter(), 0
        counters.append(self.counter)

    def check_counter(self):
        assert self.counter.value == self.successes, f"{self.successes} messages were counted as {self.counter.value}"


class Attempt:
    def __init__(
        self, worker, tags=((1, 0), (2, 0), (0, EITHER_TAG), (0, EITHER_TAG), (CARELESS, 0)), shares_buffer=True
    ):
        self.worker, self.counted = worker, draw.random() < 0.4
        self.buffer = (worker.buffer if shares_buffer else np.zeros(LARGE, np.int64))[
            : draw.choice((LARGE,) * 12 + (1, 500))
        ]
        self.life, self.source = draw.choice([*list(addresses.items())[-3:], (None, ANY_PEER), (None, ANY_PEER)])
        self.tag, self.ignore = draw.choice(tags)
        self.has_claimed = False
        with lock:
            self.floors = floors.copy()

    def receive(self, **options):
        return endpoint.receive(
            self.source,
            self.tag,
            self.buffer,
            self.ignore,
            counter=self.worker.counter if self.counted else None,
            **options,
        )

    def claim(self):
        self.counted = False
        return endpoint.peek(self.source, self.tag, self.ignore, claim=True)

    def receive_claimed(self, claimed):
        self.has_claimed = True
        return endpoint.receive_claimed(claimed, self.buffer)

    def raise_floors(self, life, tag, number):
        with lock:
            for each in (1, 2) if self.ignore else (tag,):
                for table in (floors, this_thread.floors):
                    table[life, each] = max(table[life, each], number)

    def take(self, done, at_once=False):
        """`at_once` says that no other task of this thread has run since the message was shown."""
        number = int(self.buffer[0])
        life = number // PER_LIFE
        assert (self.buffer[: done.size // 8] == number).all(), "a message is corrupt"
        floor = max(self.floors[life, done.tag], this_thread.floors[life, done.tag] if at_once else 0)
        if done.code == "overtaken":
            assert done.tag == CARELESS, f"message {number} was called overtaken"
        elif done.tag != CARELESS or (done.ok and floor != math.inf):
            assert number >= floor, f"message {number} came after {floor}"
        if done.size < min(done.message_size, self.buffer.nbytes):
            cut_unseen.add(number)
        self.note(number, done.ok)
        self.raise_floors(life, done.tag, number)

    def note(self, number, ok):
        with lock:
            assert number not in had, f"message {number} came twice"
            had.add(number)
        self.worker.successes += self.counted and ok

    @contextlib.contextmanager
    def judged(self):
        try:
            yield
        except (sennit.Truncated, sennit.Overtaken) as error:
            self.take(error.completion)
        except sennit.PeerFailed as error:
            # A receive that has matched fails in its own message's place. Where senders restart, an address names no
            # one life.
            if self.life is not None and not (self.has_claimed or error.completion.message_size or restarts):
                self.raise_floors(self.life, self.tag, math.inf)
        except TimeoutError as error:
            assert "has not run" not in str(error)
        except (asyncio.CancelledError, Interrupt):
            pass


def by_wait(attempt):
    attempt.take(attempt.receive().wait(short_time()), at_once=True)


def by_waits(attempt):
    with contextlib.closing(attempt.receive()) as request:
        with contextlib.suppress(TimeoutError):
            request.wait(0)
        attempt.take(request.wait(short_time()), at_once=True)


def by_claim(attempt):
    if (claimed := attempt.claim().wait(short_time())) is not None:
        attempt.take(attempt.receive_claimed(claimed).wait(), at_once=True)


def by_done(attempt):
    with contextlib.closing(attempt.receive()) as request:
        if request.done():
            attempt.take(request.wait(), at_once=True)
        time.sleep(short_time())


def by_counter(attempt):
    attempt.counted, counter = True, attempt.worker.counter
    errors = counter.errors
    with contextlib.closing(attempt.receive()) as request:
        if not request.done():
            with contextlib.suppress(sennit.Truncated, sennit.Overtaken, sennit.PeerFailed):
                if draw.random() < 0.5:
                    counter.wait(attempt.worker.successes + 1, short_time())
                elif (time.sleep(short_time()), counter.value, counter.errors) == (
                    None,
                    attempt.worker.successes,
                    errors,
                ):
                    return
        attempt.take(request.wait(0), at_once=True)


def carelessly(attempt):
    attempt = Attempt(attempt.worker, [(CARELESS, 0)], shares_buffer=draw.random() < 0.5)
    attempt.counted = False
    cycle = (
        [attempt.receive(keep_posted=draw.random() < 0.5)] if attempt.buffer.base is not attempt.worker.buffer else []
    )
    cycle.append(cycle)


BLOCKING = by_wait, by_wait, by_waits, by_claim, by_done, by_counter, carelessly


async def blocking(attempt):
    draw.choice(BLOCKING)(attempt)


async def by_wait_for(attempt):
    attempt.take(await asyncio.wait_for(attempt.receive(), short_time()))


async def by_timeout(attempt):
    async with asyncio.timeout(short_time()):
        attempt.take(await attempt.receive(), at_once=True)


async def by_awaited_claim(attempt):
    if (claimed := await asyncio.wait_for(attempt.claim(), short_time())) is not None:
        attempt.take(await attempt.receive_claimed(claimed))


async def by_several(attempt):
    attempts = [Attempt(attempt.worker, shares_buffer=False) for _ in range(draw.randint(1, 3))]
    tasks = [asyncio.ensure_future(each.receive()) for each in attempts]
    for _ in range(draw.randrange(4)):
        await asyncio.sleep(0)
    time.sleep(short_time())  # The loop is busy.
    for task in draw.sample(tasks, len(tasks)):
        task.cancel()
    for each, task in zip(attempts, tasks):
        with each.judged():
            each.take(await task)


async def interrupted(attempt):
    """A receive that a task has posted is never passed, so it may be given up at any moment."""
    attempt.buffer = np.zeros_like(attempt.buffer)
    with contextlib.closing(attempt.receive()) as request:
        async with asyncio.timeout(0.01):
            try:
                Interrupt.is_welcome = True
                done = request.wait(0.01) if draw.random() < 0.7 else await request
            finally:
                Interrupt.is_welcome = False
    attempt.take(done, at_once=True)


async def task(*choices):
    worker = Worker()
    while not stop.is_set():
        way, attempt = draw.choice(choices), Attempt(worker)
        with attempt.judged():
            await way(attempt)
        worker.check_counter()
        await asyncio.sleep(0)


def event_loop():
    async def tasks():
        choices = blocking, by_wait_for, by_timeout, by_awaited_claim, by_several
        ended, _ = await asyncio.wait(
            [asyncio.create_task(task(*choices)) for _ in range(3)], return_when=asyncio.FIRST_EXCEPTION
        )
        stop.set()  # The other tasks would ignore their cancellation.
        for each in ended:
            each.result()

    asyncio.run(tasks())


def thread():
    worker = Worker()
    while not stop.is_set():
        with (attempt := Attempt(worker)).judged():
            draw.choice(BLOCKING)(attempt)
        worker.check_counter()


def dropping_thread():
    """It knows of its messages by the counter alone."""
    worker = Worker()
    while not stop.is_set():
        attempt = Attempt(worker)
        attempt.counted, attempt.buffer, attempt.source = True, worker.buffer, ANY_PEER
        attempt.receive()
        while not stop.is_set():
            try:
                worker.counter.wait(worker.successes + 1, 0.1) if draw.random() < 0.8 else asyncio.run(
                    asyncio.wait_for(worker.counter.reached(worker.successes + 1), 0.1)
                )
                number = int(worker.buffer[0])
                attempt.note(number, True)
                assert (
                    attempt.ignore
                    or attempt.tag == CARELESS
                    or number >= attempt.floors[number // PER_LIFE, attempt.tag]
                ), number
            except sennit.Truncated:
                attempt.note(int(worker.buffer[0]), False)
            except sennit.Overtaken:
                assert attempt.tag == CARELESS, f"message {worker.buffer[0]} was called overtaken"
                attempt.note(int(worker.buffer[0]), False)
            except sennit.PeerFailed:
                pass
            except TimeoutError:
                continue
            break


def monitor():
    while not stop.wait(0.002):
        for counter in counters:
            _ = counter.value
        gc.collect(draw.choice((0,) * 10 + (1,) * 10 + (2,)))


def lasting_address() -> str:
    """One whose port the kernel gives to no other program between two lives, as it might one that it had chosen."""
    host = endpoint.address.rpartition(":")[0]
    first_chosen = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
    while True:
        with contextlib.suppress(OSError), socket.socket(type=socket.SOCK_DGRAM) as trial:
            trial.bind(("", random.SystemRandom().randrange(1024, first_chosen)))
            return f"{host}:{trial.getsockname()[1]}"


def run_senders(first):
    address = lasting_address()
    for life in range(first, lives, 2):
        command = [sys.executable, *sys.argv, str(life), endpoint.address, address if restarts else "", file.name]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as sender:
            addresses[life] = address = sender.stdout.readline().strip()
            killed_at = life * PER_LIFE + draw.randrange(2 * PER_LIFE)
            while sender.poll() is None and not stop.wait(0.01):
                if outcomes[killed_at : (life + 1) * PER_LIFE].any():
                    break
            assert not sender.returncode, "a sender has failed"
            sender.kill()


def supervise():
    with ThreadPoolExecutor(2) as pool:
        ended, size, since = pool.map(run_senders, (0, 1)), 0, time.monotonic()
        waiter = pool.submit(list, ended)
        while (missing := set(np.flatnonzero(outcomes.copy())) - had) or not waiter.done():
            if len(had) > size:
                size, since = len(had), time.monotonic()
            if stop.wait(0.05) or time.monotonic() - since > 30:
                stop.set()
                raise AssertionError(f"nothing comes, and messages {sorted(missing)[:9]} are missing")
        waiter.result()


def run(work):
    this_thread.floors = collections.defaultdict(int)
    try:
        work()
    finally:
        stop.set()


signal.signal(signal.SIGALRM, interrupt)
signal.setitimer(signal.ITIMER_REAL, 3e-4, 3e-4)
sys.setswitchinterval(draw.choice((1e-5, 1e-3)))
with ThreadPoolExecutor(7) as threads:
    others = draw.choice(((thread,), (event_loop,), (thread, thread, event_loop, event_loop)))
    results = [threads.submit(run, work) for work in (*others, dropping_thread, monitor, supervise)]
    try:
        run(lambda: asyncio.run(task(interrupted)))
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
for result in results:
    result.result()
assert not (lost := [number for number in cut_unseen if outcomes[number] == CONFIRMED]), (
    f"the ends of messages {lost} were lost"
)
print(f"OK, {len(had)} messages")
