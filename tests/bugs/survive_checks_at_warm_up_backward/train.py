"""argv[1] names the case, as words joined by +. The rank argv[3] is killed once, and leaves a file in the folder argv[2]."""
import hashlib, os, sys, time
from pathlib import Path
import torch
import torch.distributed as dist
from torch.nn.parallel import DistributedDataParallel
import sennit.torch

kind, marks, victims = sys.argv[1].split("+"), Path(sys.argv[2]), list(map(int, sys.argv[3:]))
torch.manual_seed(0)
model = torch.nn.Linear(8, 8)
optimizer = torch.optim.SGD(model.parameters(), 0.05)


def strike(is_due):
    if is_due and victims == [dist.get_rank()] and not any(marks.iterdir()):
        (marks / "0").touch()
        os.kill(os.getpid(), 9)


def data(number):
    torch.manual_seed(number * 10 + dist.get_rank())
    return torch.randn(4, 8)


schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.8)


def train(state):
    ddp = DistributedDataParallel(model)
    if "forward" in kind:
        model(torch.zeros(4, 8))
    if "backward" in kind:  # A warm-up, which changes nothing.
        ddp(torch.zeros(4, 8)).sum().backward()
        optimizer.zero_grad()
    while state.step < 6:
        if "late" not in kind:
            schedule.step()
        optimizer.zero_grad()
        loss = ddp(data(state.step)).square().mean()
        strike(state.step == 3)
        loss.backward()
        optimizer.step()
        if "late" in kind:
            schedule.step()
        state.step += 1


sennit.torch.survive(train, sennit.torch.State(model=model, optimizer=optimizer, schedule=schedule))

if dist.get_rank() == 0:
    print("weights", hashlib.sha256(model.weight.detach().numpy().tobytes()).hexdigest()[:12])
