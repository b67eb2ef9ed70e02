"""keeper.py plain|surviving COPIES: a rank that keeps several named checkpoints, and always waits for replacements.
SIGUSR1 interrupts its work, as Ctrl-C would, and it lives on. It logs as calls.hpp does, until $FOLDER/stop exists."""

import itertools
import json
import os
import signal
import socket
import sys
import time
import traceback
import zlib
from types import FrameType

import numpy as np

import sennit

SAVED_EVERY = {"": 1, "mesh": 3, "état 2": 7}  # steps
NEVER_SAVED = "unused"

survives, folder = sys.argv[1] == "surviving", os.environ["FOLDER"]
log = open(f"{folder}/rank-{socket.gethostname()[1:]}-{os.getpid()}", "a", buffering=1)


def note(what: str, **fields: object) -> None:
    log.write(json.dumps(dict(fields, what=what, at=time.monotonic_ns())) + "\n")


def restore(name: str, checkpoint: sennit.Checkpoint) -> None:
    try:
        found = checkpoint.restore()
    except sennit.DataLost:
        return note("data_lost", name=name)
    parts = [[found.part, zlib.crc32(found["data"])]] if found else []
    spare = checkpoint.protection.machines
    note("restored", name=name, stamp=found.get("stamp", 0), count=found.parts, parts=parts, spare=spare)


def begin_save(job: sennit.Job, name: str, checkpoint: sennit.Checkpoint, stamp: int) -> None:
    dice = np.random.default_rng([stamp, job.rank, SAVED_EVERY[name]])
    data = dice.integers(2**62, size=dice.integers(1, 1000 if stamp % 8 else 50_000))
    note("saves", name=name, stamp=stamp, part=job.rank, digest=zlib.crc32(data))
    checkpoint.begin_save(stamp=stamp, data=data)


def receive(job: sennit.Job, stamp: int) -> None:
    got = np.zeros(1, int)
    job.receive((job.rank - 1) % job.size, 1, got).wait()
    note("received", got=int(got[0]), wanted=stamp)


def work(job: sennit.Job, checkpoints: dict[str, sennit.Checkpoint]) -> None:
    """Each epoch takes the checkpoints in another order."""
    for name in np.random.default_rng(job.epoch).permutation(sorted(checkpoints)).tolist():
        restore(name, checkpoints[name])
    note("met", members=zlib.crc32(repr(job.all_gather(log.name)).encode()))
    for stamp in itertools.count(first := job.epoch << 24 | 1):
        # Each message is received a step late, so that every epoch ends with one on its way.
        job.send((job.rank + 1) % job.size, 1, np.array([stamp]))
        if stamp > first:
            receive(job, stamp - 1)
        due = [name for name, period in SAVED_EVERY.items() if stamp % period == 0]
        for name in due:
            begin_save(job, name, checkpoints[name], stamp)
        note("calls", index=stamp)
        sums = job.world.all_reduce(np.array([stamp + job.rank, os.path.exists(f"{folder}/stop")]))
        note("called", index=stamp, bits=0, right=int(sums[0]) == sum(range(stamp, stamp + job.size)))
        for name in due:
            version = checkpoints[name].end_save()
            note("saved", name=name, stamp=stamp, version=version, spare=checkpoints[name].protection.machines)
        if sums[1]:
            break
        time.sleep(0.02)
    receive(job, stamp)
    job.finish() if survives else job.barrier()


def interrupt(_: int, frame: FrameType | None) -> None:
    if any(caller.f_code is work.__code__ for caller, _ in traceback.walk_stack(frame)):
        raise KeyboardInterrupt


def main() -> None:
    job = sennit.join(survive=survives)
    checkpoints = {name: sennit.Checkpoint(job, int(sys.argv[2]), name=name) for name in [*SAVED_EVERY, NEVER_SAVED]}
    while True:
        note("entered", epoch=job.epoch, rank=job.rank, size=job.size, change=None)
        try:
            work(job, checkpoints)
            return note("finished")
        except KeyboardInterrupt:
            note("failed", code="interrupted")
        except sennit.PeerFailed as failure:
            note("failed", code=failure.code, text=str(failure))
        job.recover()


signal.signal(signal.SIGUSR1, interrupt)
note("started", copies=int(sys.argv[2]))
try:
    main()
except sennit.Error as error:
    note("failed", code=error.code, text=str(error))
    note("gave_up")
    sys.exit(1)
