"""shrinking.py RANK: rank 0 keeps a history, each rank counts its steps, and that one of three is lost at step 6."""

import os
import signal
import sys

import torch
import torch.distributed as dist

from sennit.torch import State, survive


def train(state: State) -> None:
    for step in state.steps(10):
        if (dist.get_world_size(), dist.get_rank(), step) == (3, int(sys.argv[1]), 6):
            os.kill(os.getpid(), signal.SIGKILL)
        if dist.get_rank() == 0:
            state.history.append(step)
        state.count += 1
    dist.all_reduce(total := torch.tensor(state.count + sum(each["count"] for each in state.lost_ranks)))
    if dist.get_rank() == 0:
        print("history", *state.history, "and", total.item(), "steps in all")


survive(train, State(history=[], count=0), wait_for_replacements=0)
