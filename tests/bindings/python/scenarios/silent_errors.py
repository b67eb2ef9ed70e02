"""silent_errors.py CASE: calls that would give a wrong answer must raise, and their right forms must work."""

import array
import asyncio
import os
import signal
import sys
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import sennit

check = unittest.TestCase()


def refused(call, *arguments, **keywords) -> None:
    check.assertRaises(sennit.InvalidArgument, call, *arguments, **keywords)


def masks() -> None:
    job = sennit.join()
    region, trace = job.allocate(3, np.float64), np.ma.masked_equal([1.0, -9999.0, 3.0], -9999.0)
    refused(job.accumulate, 0, region.remote, trace)
    refused(job.atomic, 0, region.remote, sennit.Op.sum, trace)
    job.accumulate(0, region.remote, trace.filled(0)).wait()
    check.assertEqual(region.array.tolist(), [1, 0, 3])


def scalars() -> None:
    job = sennit.join()
    region = job.allocate(3, np.float64)
    remote = region.remote.array(3, np.float64)
    refused(job.write, 0, remote[1], np.int64(5))
    refused(job.write, 0, remote, array.array("q", [1, 2, 3]))
    refused(job.read, 0, remote, array.array("q", [1, 2, 3]))
    job.write(0, remote[1], np.float64(5)).wait()
    job.write(0, remote[2], np.float64(6).tobytes()).wait()
    check.assertEqual(region.array.tolist(), [0, 5, 6])


def shapes() -> None:
    job = sennit.join()
    grid = np.arange(8).reshape(2, 4)
    own = grid.T.copy() if job.rank else grid
    for call in "all_reduce", "reduce", "reduce_scatter", "broadcast", "gather", "all_gather", "all_to_all":
        refused(getattr(job.world.split(0), call), own)
    refused(job.world.split(0).scatter, np.stack([grid, grid]), own)
    refused(job.world.split(0).all_gather, own, counts=[len(own)] * 2)
    for call in "all_reduce", "all_to_all":
        refused(getattr(job.world.split(job.rank), call), grid, out=grid.T.copy())
    check.assertEqual(job.world.all_gather(grid[: job.rank], counts=[0, 1]).tolist(), [[0, 1, 2, 3]])
    check.assertEqual(job.world.all_reduce(grid[None] if job.rank else grid).ravel().tolist(), list(range(0, 16, 2)))


def fields() -> None:
    job = sennit.join()
    particles = np.ones(4, np.dtype([("x", "f4"), ("mass", "f4"), ("y", "f8"), ("kind", "u1")], align=True))
    region, some = job.allocate(4, particles.dtype), particles[["x", "y"]]
    job.write(0, region.remote, particles[:]).wait()  # True padding is no reason to refuse.
    check.assertEqual(region.array.tolist(), particles.tolist())
    refused(job.receive, 0, 0, some)
    refused(job.read, 0, region.remote, some)
    refused(job.write, 0, region.remote, some)
    checkpoint = sennit.Checkpoint(job)
    checkpoint.save(some=some)
    refused(checkpoint.restore, some=some)
    raw = np.zeros(particles.nbytes, np.uint8).view(particles.dtype)
    for whole in raw, memoryview(raw), region.array:
        job.read(0, region.remote, whole).wait()
    for view in memoryview(some), raw[["x", "y"]], raw[["x", "y", "kind"]], region.array[["x", "y"]], some[0]:
        refused(job.read, 0, region.remote, view)
        refused(job.world.split(0).broadcast, view)
    refused(job.world.broadcast, some)


def lists() -> None:
    job = sennit.join()
    region, trace = job.allocate(2, np.float64), np.ma.masked_equal([1.0, -9999.0], -9999.0)
    for value in (
        [trace],
        ([trace],),
        [2**63 + 1, -1],
        [2**53 + 1, 0.5],
        [np.array([2**53 + 1]), [0.5]],
        [1, "a"],
        ["a\0"],
    ):
        refused(job.world.split(0).all_gather, value)
        refused(job.accumulate, 0, region.remote, value)
    for value in [1, 0.5], [[2**62 + 1], [-1]], ["a", "bc"]:
        check.assertEqual(job.world.broadcast(value).tolist(), value)


def views() -> None:
    job = sennit.join()
    grid, records = np.full((3, 3), job.rank), np.full(2, job.rank, [("x", "f4"), ("kind", "u1")])
    job.world.broadcast(grid[:, 0], 1)
    job.world.all_reduce(grid[:, 0], out=grid[:, 2])
    check.assertEqual(grid.tolist(), [[1, job.rank, 2]] * 3)
    job.world.broadcast(records[1], 1)
    check.assertEqual(records.tolist(), [(job.rank, job.rank), (1, 1)])


def overtaking() -> None:
    """The first machine's ranks start a reduction that the second's leave out."""

    def slow_sum(left, right):
        time.sleep(0.6)
        return left + right

    job = sennit.join()
    group = job.world.split(0)
    group.barrier()
    if job.rank < 2:
        group.async_all_reduce(np.ones(5), slow_sum if sys.argv[2] == "custom" else "sum")
    time.sleep(0.1 if job.rank < 2 else 0.3)
    for request in reversed([group.async_all_reduce(each) for each in (1, 1000)]):
        refused(request.wait)
    job.barrier()


def busy_executor() -> None:
    async def add_up() -> None:
        loop, has_sum = asyncio.get_running_loop(), threading.Event()
        loop.set_default_executor(ThreadPoolExecutor(1))
        waiting = loop.run_in_executor(None, has_sum.wait, 30)
        if job.rank == 1:
            await job.receive(0, 0, bytearray())
        else:
            loop.call_soon(job.inject, 1, 0, b"")
        check.assertEqual(await job.world.async_all_reduce(1), 2)
        has_sum.set()
        check.assertTrue(await waiting)

    job = sennit.join()
    asyncio.run(add_up())


def await_beside_threads() -> None:
    """THREADS live|killed: so many jobs of the default executor wait for a sum, whose other rank comes late or dies."""

    async def add_up() -> None:
        has_sum = threading.Event()
        workers = [asyncio.create_task(asyncio.to_thread(has_sum.wait)) for _ in range(int(sys.argv[2]))]
        await asyncio.sleep(0.1)
        try:
            print("the sum is", await asyncio.wait_for(job.world.async_all_reduce(1), 9.5))
        except sennit.PeerFailed:
            print("the peer has failed")
        finally:
            has_sum.set()
        await asyncio.gather(*workers)

    job = sennit.join()
    if job.rank == 0:
        asyncio.run(add_up())
        return
    time.sleep(1)
    if sys.argv[3] == "killed":
        signal.raise_signal(signal.SIGKILL)
    job.world.all_reduce(1)


def failed_finish() -> None:
    with check.assertRaises(sennit.PeerFailed), sennit.join(survive=True) as job:
        if job.rank == 2:
            job.receive(0, 0, bytearray()).wait()
            job.receive(1, 0, bytearray()).wait()
            os._exit(0)
        job.inject(2, 0, b"")


def after_finish() -> None:
    job = sennit.join(survive=True)
    job.finish()
    sys.exit(int(sys.argv[2]) if job.rank == 0 else 0)


globals()[sys.argv[1]]()
