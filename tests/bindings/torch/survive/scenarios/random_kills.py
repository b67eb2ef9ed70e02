"""random_kills.py ddp|fsdp|unwaited FOLDER [EPOCHS]: trains for so many epochs, or else until FOLDER/stop exists.

It has dropout, batch normalization, a scheduler, accumulated gradients, leftover batches and three random generators.
Each process writes its id to FOLDER/pid.RANK as it starts, and to FOLDER/ready.RANK once it has committed.
"""

import contextlib
import hashlib
import os
import random
import sys
import warnings
from pathlib import Path
from typing import Any

import numpy as np
import torch
import torch.distributed as dist
from torch import nn
from torch.utils.data import TensorDataset

import sennit.torch

is_sharded, folder, rank = sys.argv[1] == "fsdp", Path(sys.argv[2]), int(os.environ["RANK"])
waits = sys.argv[1] != "unwaited"
returned_commits, is_ready = 0, False


class Annealed(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.calls, self.last = 0, torch.zeros(())

    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        outputs = inputs + self.last / (10 + self.calls % 7)
        self.calls, self.last = self.calls + 1, inputs.detach().mean()
        return outputs


def make_trained() -> dict[str, Any]:
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(8, 25), nn.BatchNorm1d(25), nn.Dropout(), Annealed(), nn.Tanh(), nn.Linear(25, 2))
    if is_sharded:
        from torch.distributed.fsdp import fully_shard

        mesh = dist.device_mesh.init_device_mesh("cpu", (dist.get_world_size(),))
        for module in model[0], model:
            fully_shard(module, mesh=mesh)
    optimizer = torch.optim.AdamW(model.parameters(), 0.01)
    schedule = torch.optim.lr_scheduler.CosineAnnealingWarmRestarts(optimizer, 7)
    for seed in torch.manual_seed, random.seed, np.random.seed:
        seed(rank)
    return {"model": model, "optimizer": optimizer, "schedule": schedule}


def is_finished(state: sennit.torch.State) -> bool:
    dist.all_reduce(stop := torch.tensor(int((folder / "stop").exists())))
    return state.epoch == int(sys.argv[3]) if sys.argv[3:] else bool(stop)


def train(state: sennit.torch.State) -> str:
    global returned_commits, is_ready
    if is_sharded:
        state.restore(**(made := make_trained()))
    first_step = state.saved.step
    assert first_step >= returned_commits - (not waits), "a commit was lost"
    model, optimizer, schedule = (made if is_sharded else trained).values()
    wrapped = model if is_sharded else nn.parallel.DistributedDataParallel(model)
    for (inputs,), _, begins_epoch, ends_epoch in state.batches(dataset, 4, wait=waits):
        if state.step > first_step:
            returned_commits = state.step
        # A kill may undo an unwaited commit, and that run's eight rounds of kills must leave over two epochs.
        if state.step == first_step + (1 if waits else 3) and not is_ready:
            is_ready = (folder / f"ready.{rank}").write_text(str(os.getpid()))
        if begins_epoch and is_finished(state):
            break
        updates = state.batch % 3 == 2
        with contextlib.nullcontext() if updates or is_sharded else wrapped.no_sync():
            loss = (wrapped(inputs + random.gauss(0, 0.1) * np.random.rand()) - inputs[:, :2]).square().mean()
            loss.backward()
        if updates:
            optimizer.step()
            optimizer.zero_grad()
        state.losses, state.batch = state.losses + loss.item(), state.batch + 1
        if ends_epoch:
            with torch.no_grad():
                state.losses += model.eval()(torch.ones(1, 8)).sum().item()  # By this rank's own running means.
            model.train()
            schedule.step()
            state.batch = 0
    tensors = (getattr(each, "_local_tensor", each) for each in model.state_dict().values())
    return hashlib.sha256(b"".join(each.numpy().tobytes() for each in tensors)).hexdigest()[:16]


warnings.simplefilter("ignore")
(folder / f"pid.{rank}").write_text(str(os.getpid()))
dataset = TensorDataset(torch.randn(26 * int(os.environ["WORLD_SIZE"]), 8, generator=torch.Generator().manual_seed(0)))
trained = {} if is_sharded else make_trained()
state = sennit.torch.State(epoch=0, batch=0, losses=0.0, **trained)
digest = sennit.torch.survive(train, state)
assert np.isfinite(state.losses)
os.write(1, f"rank {rank} ends epoch {state.epoch} at step {state.step} with {digest} and {state.losses!r}\n".encode())
