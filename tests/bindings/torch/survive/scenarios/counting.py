"""Each rank counts its own steps, and those of all ranks. The third comes late if it is a spare."""

import os
import time
from pathlib import Path

import torch
import torch.distributed as dist

from sennit.torch import State, survive


def train(state: State) -> None:
    log = state.first.log
    for _ in state.steps():
        state.own, state.all = state.own + 1, state.all + dist.get_world_size()
        log.append(state.step)
        if dist.get_world_size() == 3:
            break
        Path("counting").touch()
    assert log is state.log and len(log) == state.own
    dist.all_reduce(total := torch.tensor(state.own))
    os.write(1, f"counted {total.item() - state.all} too many\n".encode())


while os.environ["SENNIT_JOB_RANK"] == os.environ["FIRST_SPARE"] and not Path("counting").exists():
    time.sleep(0.05)
survive(train, State(own=0, all=0, log=[]), grow_to=3, per_rank=["own", "log"])
