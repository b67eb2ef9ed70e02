"""As `leaving_rank` in ends_programs.cpp. The way `with` raises within that block, and in `child` the rank is a forked
process of `multiprocessing`."""

import contextlib
import multiprocessing
import os
import sys
import time

import numpy as np

import sennit

kind, way, moment, status = *sys.argv[1:4], int(sys.argv[4])
kept = []


def say(text: str) -> None:
    os.write(1, f"{text} {time.time():.3f}\n".encode())


def leave() -> None:
    time.sleep(0.2)
    say("leaves")
    if way in ("raise", "with"):
        raise FileNotFoundError("cannot open the input")
    if way == "_exit":
        os._exit(status)
    sys.exit(status)


def await_failure(job: sennit.Job, source: sennit.RemoteAddress) -> None:
    value = bytearray(4)
    try:
        while True:
            reads = kind in ("plain", "surviving")
            (job.read(1, source, value) if reads else job.receive(sennit.ANY_PEER, 0, value)).wait()
    finally:
        say("told")


def work(job: sennit.Job) -> None:
    leaves = job.team == 0 and job.rank == 1 and job.epoch == 0
    checkpoint, saved = sennit.Checkpoint(job), np.array([7 if job.epoch == 0 else 0])
    with job.register(bytearray(8)) as region:
        while True:
            try:
                (checkpoint.save if job.epoch == 0 else checkpoint.restore)(saved=saved)
                source = job.all_gather(region.remote)[1]
                job.barrier()
                if moment == "before" and job.team == 0 and job.epoch == 0:
                    leave() if leaves else await_failure(job, source)
                job.barrier() if kind == "plain" else job.finish()
                say(f"finished with {saved[0]}")
                return leave() if leaves else None
            except sennit.PeerFailed:
                job.recover()


def rank() -> None:
    job = sennit.join(survive=kind != "plain", first_size=4 * (kind == "elastic"), team_size=2 * (kind == "teams"))
    kept.append(job)
    with job if way == "with" else contextlib.nullcontext():
        work(job)


if way == "child":
    child = multiprocessing.get_context("fork").Process(target=rank)
    child.start()
    child.join()
    sys.exit(child.exitcode)
rank()
