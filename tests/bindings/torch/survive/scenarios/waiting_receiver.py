"""waiting_receiver.py named|any COUNT: rank 1 receives in each of three rounds, and rank 0 sends in so many."""

import sys
import time

import torch
import torch.distributed as dist

from sennit.torch import State, survive


def train(state: State) -> None:
    for step in state.steps(3):
        time.sleep(1.2 * (step == dist.get_rank()))  # Each keeps the other waiting once.
        if dist.get_rank() == 1:
            dist.recv(torch.ones(1), 0 if sys.argv[1] == "named" else None)
        elif step < int(sys.argv[2]):
            dist.isend(torch.ones(1), 1)


survive(train, State())
