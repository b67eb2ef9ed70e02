"""argv[1] names the case, as words joined by +. The rank argv[3] is killed once, and leaves a file in the folder argv[2]."""
import hashlib, os, sys, time
from pathlib import Path
import torch
import torch.distributed as dist
from torch.nn.parallel import DistributedDataParallel
import sennit.torch

kind, marks, victims = sys.argv[1].split("+"), Path(sys.argv[2]), list(map(int, sys.argv[3:]))
torch.manual_seed(0)
model = torch.nn.Sequential(torch.nn.Linear(8, 8), torch.nn.Linear(8, 8))
optimizer = torch.optim.SGD(model.parameters(), 0.05)


def strike(is_due):
    if is_due and victims == [dist.get_rank()] and not any(marks.iterdir()):
        (marks / "0").touch()
        os.kill(os.getpid(), 9)


def data(number):
    torch.manual_seed(number * 10 + dist.get_rank())
    return torch.randn(4, 8)


def train(state):
    """Two phases. The second trains only the last layer."""
    ddp = DistributedDataParallel(model)
    while state.step < 6:
        if state.step == 3 and state.phase == 1:
            state.phase = 2
            if "freeze" in kind:
                model[0].requires_grad_(False)
            if dist.get_rank() == 0:
                with open(f"{marks}.switches", "a") as log:
                    print("switched", file=log)
            strike("early" in kind)
            ddp = DistributedDataParallel(model)
        optimizer.zero_grad()
        loss = ddp(data(state.step)).square().mean()
        strike(state.step == 3)
        loss.backward()
        optimizer.step()
        state.step += 1


sennit.torch.survive(train, sennit.torch.State(model=model, optimizer=optimizer, phase=1))

if dist.get_rank() == 0:
    values = b"".join(each.detach().numpy().tobytes() for each in model.parameters())
    print("weights", hashlib.sha256(values).hexdigest()[:12], "frozen:", not model[0].weight.requires_grad, "switches:", len(Path(f"{marks}.switches").read_text().split()))
