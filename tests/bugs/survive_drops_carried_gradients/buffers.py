"""The guide's loop over epochs, with an optimizer's step after every second batch, that clears what an epoch has left.
It prints a running mean. argv[1] names the case. The rank argv[3] is killed once, before the second epoch's first `forward`, and leaves a file in the folder argv[2]."""
import hashlib, itertools, os, sys
from pathlib import Path
import torch
import torch.distributed as dist
from torch.utils.data import DataLoader, DistributedSampler, TensorDataset
import sennit.torch

kind, marks, victims = sys.argv[1], Path(sys.argv[2]), list(map(int, sys.argv[3:]))
torch.manual_seed(0)
inputs = torch.randn(32 if kind == "no_leftover" else 40, 8)  # Four or five batches for each rank.
dataset = TensorDataset(inputs, inputs.sum(1, keepdim=True))
model = torch.nn.Sequential(torch.nn.BatchNorm1d(8), torch.nn.Linear(8, 1))
optimizer = torch.optim.SGD(model.parameters(), 0.02, momentum=0.9)
place = (1, 2) if kind == "later_step" else (1, 0)


def train(state):
    ddp = torch.nn.parallel.DistributedDataParallel(model)
    sampler = DistributedSampler(dataset)
    loader = DataLoader(dataset, batch_size=4, sampler=sampler)
    while state.epoch < 3:
        sampler.set_epoch(state.epoch)
        for inputs, labels in itertools.islice(loader, state.batch, None):
            dist.barrier()
            if (state.epoch, state.batch) == place and victims == [dist.get_rank()] and not any(marks.iterdir()):
                (marks / "0").touch()
                os.kill(os.getpid(), 9)
            (ddp(inputs) - labels).square().mean().backward()
            state.batch += 1
            if state.batch % 2 == 0:
                optimizer.step()
                state.step += 1
                optimizer.zero_grad()
        optimizer.zero_grad()
        state.epoch, state.batch = state.epoch + 1, 0


sennit.torch.survive(train, sennit.torch.State(model=model, optimizer=optimizer, epoch=0, batch=0))
if dist.get_rank() == 0:
    print("weights", hashlib.sha256(model[0].running_mean.detach().numpy().tobytes()).hexdigest()[:12])
