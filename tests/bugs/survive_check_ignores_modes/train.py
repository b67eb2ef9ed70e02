"""Trains in the loop that argv[1] names. The ranks from argv[3] on are killed in step 4, one for each attempt at it. Each leaves a file in the folder argv[2]."""
import hashlib, itertools, os, sys, time
from pathlib import Path
import torch
import torch.distributed as dist
from torch import nn
import sennit.torch

kind, marks, victims = sys.argv[1], Path(sys.argv[2]), list(map(int, sys.argv[3:]))
torch.manual_seed(0)
model = nn.Sequential(nn.BatchNorm1d(8), nn.Linear(8, 1))
optimizer = torch.optim.SGD(model.parameters(), 0.05, momentum=0.9)
schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)


def meet_failure(state):
    attempt = len(list(marks.iterdir()))
    dist.barrier()  # The failure must not reach the other rank earlier.
    if state.step == 4 and victims[attempt:attempt + 1] == [dist.get_rank()]:
        (marks / str(attempt)).touch()
        os.kill(os.getpid(), 9)
    dist.barrier()


def forward(ddp, seed):
    return (ddp(torch.randn(16, 8, generator=torch.Generator().manual_seed(seed * 2 + dist.get_rank()))) - 1).square().mean()


def finish(state, loss):
    optimizer.zero_grad()
    meet_failure(state)
    loss.backward()
    optimizer.step()
    state.step += 1


def batches(state, end_epoch):
    def all_of_them():
        while True:
            yield from range(state.step % 2, 2)
            if state.step == 4:
                end_epoch()
    return itertools.islice(all_of_them(), 6 - state.step)


def freeze(state, ddp):
    for batch in batches(state, lambda: model[0].eval()):
        finish(state, forward(ddp, batch))


def freeze_and_decay(state, ddp):
    for batch in batches(state, lambda: (model[0].eval(), schedule.step())):
        finish(state, forward(ddp, batch))


sennit.torch.survive(lambda state: globals()[kind](state, nn.parallel.DistributedDataParallel(model)),
                     sennit.torch.State(model=model, optimizer=optimizer, schedule=schedule))
if dist.get_rank() == 0:
    print("weights", hashlib.sha256(model[1].weight.detach().numpy().tobytes()).hexdigest()[:12])
