"""Trains for 8 steps with DistributedDataParallel's defaults. argv[1] is the layer with buffers. Rank argv[2] is killed in
step 4, after every rank's `forward`, and so after rank 0's buffers have reached the others. With argv[3] it is killed before its `forward`.
With argv[4] the loop runs under `join`."""
import hashlib, os, sys
import torch
import torch.distributed as dist
from torch import nn
import sennit.torch

torch.manual_seed(0)
layer = nn.BatchNorm1d(8) if sys.argv[1] == "batch_norm" else torch.ao.quantization.FakeQuantize()
model = nn.Sequential(nn.Linear(8, 8), layer, nn.Linear(8, 1))
optimizer = torch.optim.SGD(model.parameters(), 0.05)
calls = 0


def meet_failure(state):
    dist.barrier()
    if (state.step, str(dist.get_rank()), calls, os.environ["SENNIT_JOB_RESTARTS"]) == (4, sys.argv[2], 1, "0"):
        os.kill(os.getpid(), 9)


def train(state):
    global calls
    calls += 1
    ddp = nn.parallel.DistributedDataParallel(model)
    with ddp.join(enable=bool(sys.argv[4:])):
        loop(state, ddp)


def loop(state, ddp):
    while state.step < 8:
        inputs = torch.randn(16, 8, generator=torch.Generator().manual_seed(state.step * 2 + dist.get_rank()))
        optimizer.zero_grad()
        if sys.argv[3:]:
            meet_failure(state)
        loss = (ddp(inputs) - 1).square().mean()
        meet_failure(state)
        loss.backward()
        optimizer.step()
        state.step += 1


def digest(tensors):
    return hashlib.sha256(b"".join(each.detach().numpy().tobytes() for each in tensors)).hexdigest()[:8]


sennit.torch.survive(train, sennit.torch.State(model=model, optimizer=optimizer))
if dist.get_rank() == 0:
    print("weights", digest(model.parameters()), "buffers", digest(model.buffers()))
