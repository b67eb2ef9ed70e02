"""on_disk.py FOLDER STEPS: trains up to that step, from where an earlier job has stopped, and checks the weights."""

import sys

import torch
import torch.distributed as dist

import sennit.torch

torch.set_num_threads(1)


def fresh_state() -> sennit.torch.State:
    torch.manual_seed(0)
    model = torch.nn.Linear(3, 1)
    return sennit.torch.State(model=model, optimizer=torch.optim.SGD(model.parameters(), lr=0.125, momentum=0.5))


def run_steps(state: sennit.torch.State) -> None:
    ddp = torch.nn.parallel.DistributedDataParallel(state.model)
    for _ in state.steps(int(sys.argv[2])):
        state.optimizer.zero_grad()
        ddp(torch.full((1, 3), float(state.step + dist.get_rank()))).sum().backward()
        state.optimizer.step()


def train(state: sennit.torch.State) -> str:
    first_step = state.saved.step
    run_steps(state)
    run_steps(in_one_piece := fresh_state())
    assert torch.equal(state.model.weight, in_one_piece.model.weight)
    return f"from step {first_step}\nok {dist.get_rank()} of {dist.get_world_size()}\n"


sys.stdout.write(sennit.torch.survive(train, fresh_state(), folder=sys.argv[1]))
