"""The optimizer's parameters come from a set of names, `sorted` or `unsorted`. A `plain` job does without `survive`."""

import os
import sys

import torch

from sennit.torch import State, survive

torch.manual_seed(0)
model = torch.nn.Sequential(*(torch.nn.Linear(16, 16, bias=False) for _ in range(6)))
model[0].requires_grad_(False)
parameters = dict(model.named_parameters())
order = sorted if sys.argv[1] == "sorted" else set
optimizer = torch.optim.SGD([parameters[name] for name in order(parameters)], lr=0.5)


def train(state: State) -> None:
    ddp = torch.nn.parallel.DistributedDataParallel(model)
    for _ in state.steps(30):
        optimizer.zero_grad()
        (ddp(torch.randn(32, 16)) - 1).square().mean().backward()
        optimizer.step()


if sys.argv[1] == "plain":
    torch.distributed.init_process_group("sennit")
    train(State())
else:
    survive(train, State(model=model, optimizer=optimizer))
layers = [(each.requires_grad, each.double().abs().sum().item()) for each in parameters.values()]
os.write(1, f"layers {layers}\n".encode())
