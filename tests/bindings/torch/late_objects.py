"""What cannot be copied gets into the state while it trains, and then a rank dies. The training must not be lost."""

import datetime
import os
import signal
import sys

import torch
import torch.distributed as dist

import sennit.torch


def train(state):
    while state.step < 6:
        if state.step == 3 and dist.get_rank() == 0 and is_original:
            os.kill(os.getpid(), signal.SIGKILL)
        dist.all_reduce(one := torch.ones(1))
        state.weight += one
        state.step += 1
        state.log.append({"step": state.step, "day": datetime.date(2000, 1, state.step), "reader": lambda: 0})
        dist.barrier()


is_original = os.environ["SENNIT_JOB_RESTARTS"] == "0"
sennit.torch.survive(train, state := sennit.torch.State(weight=torch.zeros(1), log=[]))
assert state.weight == 18 and [entry["step"] for entry in state.log] == [1, 2, 3, 4, 5, 6]
assert [hasattr(entry["day"], "day") for entry in state.log] == [is_original] * 3 + [True] * 3
sys.stdout.write(f"ok {dist.get_rank()} of {dist.get_world_size()}\n")
