"""collect.py STORY SEED: a rank of a short job of `torch.distributed`. In the story `die`, `freeze` or `disagree`, one
rank does that at some call. It logs as calls.hpp does."""

import json
import os
import random
import signal
import socket
import subprocess
import sys
import time

import torch
import torch.distributed as dist

import sennit.torch  # noqa: F401 (It registers the back end.)

story, dice = sys.argv[1], random.Random(sys.argv[2])
log = open(f"{os.environ['FOLDER']}/rank-{socket.gethostname()[1:]}-{os.getpid()}", "a", buffering=1)


def note(what, **fields):
    log.write(json.dumps(dict(fields, what=what, at=time.monotonic_ns())) + "\n")


def call(kind, count, root, is_async):
    """Returns whether the result was right."""

    def given(rank):
        return torch.arange(count) * (rank + 1) + index

    mine, everyones = given(me), [given(rank) for rank in range(size)]
    results = [torch.empty_like(mine) for _ in range(size)]
    if kind == "ring":
        for work in dist.isend(mine, (me + 1) % size), dist.irecv(results[0], (me - 1) % size):
            work.wait()
        return results[0].equal(everyones[me - 1])
    work, got, wanted = {
        "all_reduce": lambda: (dist.all_reduce(mine, async_op=is_async), [mine], [sum(everyones)]),
        "broadcast": lambda: (dist.broadcast(mine, root, async_op=is_async), [mine], [everyones[root]]),
        "all_gather": lambda: (dist.all_gather(results, mine, async_op=is_async), results, everyones),
        "all_to_all": lambda: (
            dist.all_to_all(results, [mine + rank for rank in range(size)], async_op=is_async),
            results,
            [each + me for each in everyones],
        ),
    }[kind]()
    if is_async:
        work.wait()
    return all(map(torch.equal, got, wanted))


dist.init_process_group("sennit")
me, size = dist.get_rank(), dist.get_world_size()
odd_one, last = dice.randrange(size), dice.randrange(5, 100)
note("entered", epoch=0, rank=me, size=size)
try:
    for index in range(last + 20):
        kind, count = (
            dice.choice(["ring", "all_reduce", "broadcast", "all_gather", "all_to_all"]),
            1 + dice.randrange(1 << dice.randrange(16)),
        )
        if index == last and story == "disagree":
            kind, count = "all_reduce" if kind == "ring" else kind, count + (me == odd_one)
        elif index == last and me == odd_one and story != "succeed":
            subprocess.Popen(["sh", "-c", f"sleep 15; kill -9 {os.getpid()}"])
            note("dies")
            os.kill(os.getpid(), signal.SIGSTOP if story == "freeze" else signal.SIGKILL)
        note(
            "result",
            index=index,
            kind=kind,
            right=call(kind, count, dice.randrange(size), dice.random() < 0.5),
            in_vain=index >= last and story == "disagree",
        )
    dist.barrier()
    note("finished")
except RuntimeError as error:
    note("failed", text=str(error)[:300])
    time.sleep(dice.choice([0, 12]))  # so that no exit has to carry the news
