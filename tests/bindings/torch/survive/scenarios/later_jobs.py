"""later_jobs.py LOOP FOLDER COUNT [STEP]: loops that a later job goes on with. A fault comes at that step, once."""

import os
import signal
import sys
import time
import zlib
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist
from torch.nn.parallel import DistributedDataParallel

from sennit.torch import State, survive

name, folder, count, faulty_steps = sys.argv[1], Path(sys.argv[2]), int(sys.argv[3]), list(map(int, sys.argv[4:]))
torch.manual_seed(1)
model = torch.nn.Linear(4, 1)
mean, scale = torch.full((4,), 0.5), torch.full((4,), 3.0)


def normalizer(mean: torch.Tensor, scale: torch.Tensor) -> Any:
    return lambda inputs, scale=scale: (inputs - mean) * scale


def learn(outputs: torch.Tensor, wanted: Any) -> None:
    state.optimizer.zero_grad()
    (outputs - wanted).square().mean().backward()
    state.optimizer.step()


def normalized(state: State) -> None:
    """The model has a function with one tensor in its closure, and another as a default."""
    print(f"begins at step {state.saved.step} with mean {mean[0]} and scale {scale[0]}")
    for _ in state.steps(count):
        inputs = torch.randn(8, 4)
        learn(model(model.normalize(inputs)), inputs.sum(1, keepdim=True))


def scaled_rate(state: State) -> None:
    """The fault kills rank 1."""
    ddp, mark = DistributedDataParallel(model), folder.with_suffix(".killed")
    state.optimizer.param_groups[0]["lr"] *= dist.get_world_size()
    for step in state.steps(count):
        if step in faulty_steps and dist.get_rank() == 1 and not mark.exists():
            mark.touch()
            os.kill(os.getpid(), signal.SIGKILL)
        learn(ddp(torch.ones(1, 4)), 0)


class Augmented:
    """The fault kills all ranks, once the step's commit is on disk."""

    def __len__(self) -> int:
        return 40

    def __getitem__(self, index: int) -> torch.Tensor:
        if state.step in faulty_steps:
            while not any(folder.glob(f"*/version-{state.step + 2}.*.durable")):
                time.sleep(0.01)
            os.kill(os.getpid(), signal.SIGKILL)
        return index / 40 + torch.randn(4)


def limited_epochs(state: State) -> None:
    """An epoch has COUNT of the data set's five batches."""
    ddp = DistributedDataParallel(model)
    os.write(1, f"begins at step {state.saved.step}\n".encode())
    for batch in state.batches(Augmented(), 4, epochs=4, shuffle=lambda _: torch.randperm(40)[: 8 * count].tolist()):
        learn(ddp(batch.data), 1)


if name == "normalized":
    model.normalize = normalizer(mean, scale)
momentum = 0.9 if name == "limited_epochs" else 0
state = State(model=model, optimizer=torch.optim.SGD(model.parameters(), lr=0.001, momentum=momentum))
survive(globals()[name], state, folder=folder)
rate = state.optimizer.param_groups[0]["lr"]
os.write(1, f"weights {zlib.crc32(model.weight.detach().numpy()):08x} at the rate {rate}\n".encode())
