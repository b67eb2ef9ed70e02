"""waiting_receiver.py named|any COUNT [THREAD]: rank 1 receives in each of three rounds, and rank 0 sends in so many.

It may do so on a THREAD, which is `ended` in its round or is `kept`.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import torch
import torch.distributed as dist

from sennit.torch import State, survive


def send() -> None:
    with ThreadPoolExecutor(1) as ended:
        if pool := {"ended": ended, "kept": kept}.get(sys.argv[-1]):
            pool.submit(dist.isend, torch.ones(1), 1).result()
        else:
            dist.isend(torch.ones(1), 1)


def train(state: State) -> None:
    for step in state.steps(3):
        time.sleep(1.2 * (step == dist.get_rank()))  # Each keeps the other waiting once.
        if dist.get_rank() == 1:
            dist.recv(torch.ones(1), 0 if sys.argv[1] == "named" else None)
        elif step < int(sys.argv[2]):
            send()


kept = ThreadPoolExecutor(1)
survive(train, State())
