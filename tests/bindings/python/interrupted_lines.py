"""Rank 0 is interrupted at each line of each blocking call in turn, and repeats the call. In a job that survives
failures both ranks must then get `PeerFailed`: never `Canceled`, and never an answer that mixes two calls."""

import itertools
import os
import sys

import sennit

job = sennit.join(survive=True, log="off")
checkpoint = sennit.Checkpoint(job)


def interruption(line):
    """A handler may also raise one of Sennit's errors."""
    return sennit.TimedOut() if line % 2 else KeyboardInterrupt()


def interrupted_at(line, call):
    """Whether the call had so many lines. The guard's own are left out: Python runs no handler between a `try` and its
    call."""
    lines = itertools.count()

    def trace(frame, event, _):
        if event == "line" and not frame.f_code.co_filename.endswith(("_guard.py", __file__)) and next(lines) == line:
            raise interruption(line)
        return trace

    sys.settrace(trace)
    try:
        call()
        return False
    except (KeyboardInterrupt, sennit.TimedOut):
        return True
    finally:
        sys.settrace(None)


calls = [
    job.barrier,
    lambda: job.world.all_reduce(1),
    lambda: job.all_gather(1),
    lambda: job.world.split(0),
    lambda: job.world.async_barrier(),
    lambda: checkpoint.save(),
    lambda: checkpoint.restore(),
]


def comes_through(line, call):
    try:
        job.barrier()  # Rank 1 has left `recover`.
        if job.rank == 1:
            call()
        elif interrupted_at(line, call):
            call()
            job.barrier()
            raise AssertionError(f"the call could be repeated after line {line}")
        job.barrier()
        return True
    except sennit.PeerFailed:
        job.recover()
        return False
    except (
        sennit.InvalidArgument
    ) as error:  # An `Exception` amid a checkpoint's values fails that call on both, and no more.
        assert job.rank == 1 and "cannot be used" in str(error)
        job.recover()
        return False


for call in calls:
    assert next(line for line in itertools.count() if comes_through(line, call)) > 0


def fussy(left, right):
    raise KeyError


try:
    job.world.all_reduce(1, fussy)
except (KeyError, sennit.PeerFailed):  # On the rank that combines, and on the other.
    job.recover()
job.finish()
os.write(1, f"ok {job.rank} of {job.size}\n".encode())
