"""The guide's first loop, with sums in a group of its own beside it. The victim dies at step 10. See trial.py."""

import os

import torch
import torch.distributed as dist
from trial import State, run, strike

torch.manual_seed(int(os.environ["RANK"]))
model = torch.nn.Linear(64, 1)
model.register_buffer("sums", torch.zeros(1 << 17))
optimizer = torch.optim.SGD(model.parameters(), lr=0.01, momentum=0.9)


def train(state: State) -> None:
    ddp, group = torch.nn.parallel.DistributedDataParallel(model), dist.new_group([0, 2, 3])
    for step in state.steps(30):
        strike(step == 10)
        inputs = torch.randn(32, 64)
        optimizer.zero_grad()
        (ddp(inputs) - inputs.sum(1, keepdim=True)).square().mean().backward()
        optimizer.step()
        if dist.get_rank() != 1:
            dist.all_reduce(terms := torch.randn_like(model.sums), group=group)
            model.sums += terms


run(train, model=model, optimizer=optimizer)
