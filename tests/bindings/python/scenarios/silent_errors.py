"""silent_errors.py CASE: calls that would give a wrong answer must raise, and their right forms must work."""

import array
import os
import sys
import unittest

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
    for call in "all_reduce", "reduce", "reduce_scatter":
        refused(getattr(job.world.split(0), call), grid.T if job.rank else grid)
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
    refused(job.world.broadcast, some)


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
