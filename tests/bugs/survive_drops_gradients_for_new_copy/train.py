"""argv[1] names the case, as words joined by +. The rank argv[3] is killed once, and leaves a file in the folder argv[2]."""
import copy, hashlib, os, sys, time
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


averaged = torch.optim.swa_utils.AveragedModel(model)
table = torch.nn.Embedding(50, 8, max_norm=1.0 if "max_norm" in kind else None)
optimizer.add_param_group({"params": table.parameters()})
whole = torch.nn.Sequential(table, model)
batches = 4 if "no_leftover" in kind else 5


def train(state):
    """The guide's loop over epochs, with a step after every second batch."""
    ddp = DistributedDataParallel(whole)
    while state.epoch < 3:
        for batch in range(state.batch, batches):
            loss = ddp(torch.arange(3) + 3 * (state.epoch * 5 + batch)).sub(data(batch)[:3]).square().mean()
            strike((state.epoch, batch) == (1, 1))
            loss.backward()
            state.batch += 1
            if batch % 2 == 1:
                optimizer.step()
                state.step += 1
                optimizer.zero_grad()
        if "best" in kind:
            state.best = copy.deepcopy(model).requires_grad_(False)
        if "average" in kind:
            averaged.update_parameters(model)
        state.epoch, state.batch = state.epoch + 1, 0


sennit.torch.survive(train, sennit.torch.State(whole=whole, averaged=averaged, best=copy.deepcopy(model).requires_grad_(False), optimizer=optimizer, epoch=0, batch=0))

if dist.get_rank() == 0:
    print("weights", hashlib.sha256(model.weight.detach().numpy().tobytes()).hexdigest()[:12])
