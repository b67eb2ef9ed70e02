"""A loop over epochs with a forked data loader, written as such loops usually are. It must end as a run in one piece
does."""

import os
import signal
import sys

import torch
import torch.distributed as dist
from torch.utils.data import TensorDataset

import sennit.torch

torch.set_num_threads(1)
torch.manual_seed(0)
data = TensorDataset(torch.randn(48, 8), torch.randn(48, 1))


def fresh_state():
    torch.manual_seed(1)
    model = torch.nn.Linear(8, 1)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1, momentum=0.9)
    schedule = torch.optim.lr_scheduler.StepLR(optimizer, 1, 0.5)
    return sennit.torch.State(model=model, optimizer=optimizer, schedule=schedule, epoch=0, sample=0)


def die():
    os.kill(os.getpid(), signal.SIGKILL)


def run_epochs(state, fault=None):
    rank = dist.get_rank()
    ddp = torch.nn.parallel.DistributedDataParallel(state.model)
    for (inputs, targets), _, _, ends_epoch in state.batches(data, 4, epochs=3, num_workers=1):
        loss = (ddp(inputs) - targets).square().mean()
        if fault == "in-a-step" and rank == 2 and state.step == 6:
            die()
        loss.backward()
        state.optimizer.step()
        state.optimizer.zero_grad()  # So nothing here clears what an interrupted step leaves.
        if not ends_epoch:
            continue
        if fault == "between-epochs" and rank == 2:
            dist.recv(torch.zeros(1), 1)
            die()
        if fault == "between-epochs" and rank == 0:
            dist.recv(torch.zeros(1), 2)  # It fails, while rank 1 is in the next epoch.
        state.schedule.step()
        if fault == "between-epochs" and rank == 1:
            dist.send(torch.zeros(1), 2)
    return state.model.weight.detach()


faults = iter([sys.argv[1]] if os.environ["SENNIT_JOB_RESTARTS"] == "0" else [])


def train(state):
    points = [None] * 3
    dist.all_gather_object(points, (state.saved.step, state.saved.epoch, state.saved.sample))
    assert len(set(points)) == 1, points
    weights = run_epochs(state, next(faults, None))
    assert torch.equal(weights, run_epochs(fresh_state()))
    return f"ok {dist.get_rank()} of {dist.get_world_size()}\n"


sys.stdout.write(sennit.torch.survive(train, fresh_state()))
