"""Rank 1 is killed after the second save. With "shrink" nobody replaces it."""

import os
import signal
import sys

import numpy as np

import sennit


def values_of(rank, step):
    return dict(
        step=step,
        field=np.arange(12.0 * (step + rank)).reshape(-1, 4)[:, ::2],
        scalar=np.array(rank),
        days=np.array(["2001-02-03"], "datetime64[D]"),
        empty=np.zeros((0, 3), np.int8),
        raw=b"ab" * rank,
        objects=np.array([{"rank": rank}]),
        weights=np.full(1 << 20, rank + step, np.float32),
    )


def check(values, rank):
    expected = values_of(rank, 2)
    assert list(values) == list(expected)
    for name, value in values.items():
        assert type(value) is type(expected[name]) and np.array_equal(value, expected[name]), name
        assert getattr(value, "dtype", None) == getattr(expected[name], "dtype", None), name


def raises(kind, call):
    try:
        call()
    except kind:
        return True
    return False


shrinks = "shrink" in sys.argv
with sennit.join(survive=True) as job:
    checkpoint, unprotected = (
        sennit.Checkpoint(job, may_shrink=True),
        sennit.Checkpoint(job, copies=0, name="unprotected", may_shrink=True),
    )
    assert checkpoint.protection == (0, 1)
    if job.epoch == 0:
        try:
            assert not checkpoint.restore()
            assert unprotected.save() == 1 and unprotected.restore() == {} and unprotected.restore()
            assert checkpoint.save(**values_of(job.rank, 1)) == 1
            values = values_of(job.rank, 2)
            checkpoint.begin_save(**values)
            values["weights"][:] = -1
            if (child := os.fork()) == 0:
                sys.exit(not raises(sennit.Closed, checkpoint.end_save))
            assert os.waitpid(child, 0)[1] == 0
            assert checkpoint.end_save() == 2
            if job.rank == 1:
                os.kill(os.getpid(), signal.SIGKILL)
            checkpoint.save()
            raise AssertionError("a save returned without rank 1")
        except sennit.PeerFailed:
            job.recover(0 if shrinks else None)

    assert raises(sennit.DataLost, unprotected.restore)
    assert raises(sennit.InvalidArgument, lambda: checkpoint.restore(weights=np.empty(1 << 20 + job.rank, np.float32)))
    for other in np.zeros(1 << 20, np.int32), np.zeros((2, 1 << 19), np.float32), np.zeros(1 << 21, np.float32)[::2]:
        into = other if job.rank == 0 else np.zeros(1 << 20, np.float32)
        assert raises(sennit.InvalidArgument, lambda: checkpoint.restore(weights=into)) and not into.any()
    unpicklable = (each for each in ()) if job.rank == 0 else 0
    assert raises(TypeError if job.rank == 0 else sennit.InvalidArgument, lambda: checkpoint.save(value=unpicklable))
    for unusable in {"\udce9": np.ones(1)}, {"weights": memoryview(np.array([None]))}:
        for call in checkpoint.save, checkpoint.restore:
            assert raises(
                (UnicodeError, TypeError) if job.rank == 0 else sennit.InvalidArgument,
                lambda: call(**(unusable if job.rank == 0 else {})),
            )
    weights = np.empty(1 << 20, np.float32)
    restored = checkpoint.restore(weights=weights)
    assert (restored.version, restored.parts, restored.part) == (2, 3, job.rank * 2 if shrinks else job.rank)
    assert restored["weights"] is weights
    check(restored, restored.part)
    for part, values in restored.inherited.items():
        check(values, part)
    assert sum(job.all_gather(list(restored.inherited)), []) == ([1] if shrinks else [])
    os.write(1, f"ok {job.rank} of {job.size}\n".encode())
