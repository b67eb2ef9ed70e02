"""Tasks that poll the same peer and tag all learn of its silence when the first does, and each only once."""

import asyncio
import contextlib
import os
import signal
import time

import sennit

job = sennit.join()
pid = job.all_gather(os.getpid())[1]


async def in_a_task_of_its_own():
    await job.receive(1, 2, bytearray())


async def beside_a_peek_that_finds_something():
    job.peek(1, 4).done()
    await job.receive(1, 3, bytearray())


async def time_of_failure(ask):
    while True:
        try:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(ask(), 0.001)
        except sennit.PeerFailed as error:
            assert error.code == "peer_unreachable"
            return time.monotonic()
        await asyncio.sleep(0.2)


async def told_once():
    told = await time_of_failure(lambda: job.receive(1, 1, bytearray()))
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(job.receive(1, 1, bytearray()), 0.001)
    return told


async def main():
    while not job.peek(1, 4).wait():
        pass
    others = [in_a_task_of_its_own] * 3 + [beside_a_peek_that_finds_something]
    polls = asyncio.gather(*(told_once() for _ in range(3)), *map(time_of_failure, others))
    await asyncio.sleep(1)
    os.kill(pid, signal.SIGSTOP)
    try:
        times = await asyncio.wait_for(polls, 40)
    finally:
        os.kill(pid, signal.SIGKILL)
    assert max(times) - min(times) < 5, times


if job.rank == 1:
    job.send(0, 4, b"").wait()
asyncio.run(main())
os.write(1, b"ok 0 of 1\n")
