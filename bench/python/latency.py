"""A blocking ping-pong of NumPy arrays between two ranks. Rank 0 prints the µs for one way at each size, as JSON."""

import json
import sys
import time
from collections.abc import Callable
from typing import Any

import numpy as np

ROUNDS_BY_SIZE = {8: 20000, 4 << 10: 10000, 16 << 10: 5000, 256 << 10: 1000, 1 << 20: 300}

Move = Callable[[Any], object]


def measure(rank: int, send: Move, receive: Move) -> None:
    first, second = (send, receive) if rank == 0 else (receive, send)
    times = {}
    for size, rounds in ROUNDS_BY_SIZE.items():
        pattern = np.arange(size).astype(np.uint8)
        data = pattern.copy() if rank == 0 else np.zeros_like(pattern)
        for count in (rounds // 10, rounds):
            start = time.perf_counter()
            for _ in range(count):
                first(data)
                second(data)
            times[f"{size} B"] = (time.perf_counter() - start) / count / 2 * 1e6
        assert (data == pattern).all()
    if rank == 0:
        print(json.dumps(times), flush=True)


if sys.argv[1] == "mpi4py":
    from mpi4py import MPI

    world = MPI.COMM_WORLD
    other = 1 - world.rank
    measure(world.rank, lambda data: world.Send(data, other), lambda data: world.Recv(data, other))
else:
    import sennit

    with sennit.join() as job:
        other = 1 - job.rank
        measure(job.rank, lambda data: job.send(other, 0, data).wait(), lambda data: job.receive(other, 0, data).wait())
