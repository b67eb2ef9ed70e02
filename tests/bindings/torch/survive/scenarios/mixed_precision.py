"""The victim dies as the ranks average their losses, `within` the scaler's step or after it. See trial.py."""

import os

import torch
import torch.distributed as dist
from trial import State, has, run, strike

torch.manual_seed(int(os.environ["RANK"]))
model = torch.nn.Linear(8, 1)
optimizer = torch.optim.SGD(model.parameters(), lr=0.01, momentum=0.9)
scaler = torch.amp.GradScaler("cpu", init_scale=256)


def train(state: State) -> None:
    def average(loss: torch.Tensor) -> None:
        strike(state.step == 10)
        dist.all_reduce(loss.detach(), dist.ReduceOp.AVG)

    ddp = torch.nn.parallel.DistributedDataParallel(model)
    for _ in state.steps(20):
        inputs = torch.randn(32, 8)
        optimizer.zero_grad()
        with torch.autocast("cpu", torch.float16):
            loss = (ddp(inputs) - inputs.sum(1, keepdim=True)).square().mean()
        scaler.scale(loss).backward()
        scaler.unscale_(optimizer)
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        if has("within"):
            average(loss)
        scaler.step(optimizer)
        scaler.update()
        if not has("within"):
            average(loss)


run(train, model=model, optimizer=optimizer, scaler=scaler)
