"""The guide's loop, with the position in `State`, but not every batch ends in an optimizer's step. argv[1]:
"accumulate" steps after every second batch, "skip" leaves out the step of batch 4, as after an overflow.
Rank 1 is killed in batch argv[2]."""
import hashlib, os, sys
import torch
import torch.distributed as dist
from torch import nn
import sennit.torch

torch.manual_seed(0)
accumulates = sys.argv[1] == "accumulate"
first = nn.Linear(8, 8)
model = nn.Sequential(first if accumulates else nn.utils.spectral_norm(first), nn.Tanh(), nn.Linear(8, 1))
optimizer = torch.optim.SGD(model.parameters(), 0.05)


def train(state):
    ddp = nn.parallel.DistributedDataParallel(model)
    for batch in range(state.batch, 10):
        inputs = torch.randn(16, 8, generator=torch.Generator().manual_seed(batch * 2 + dist.get_rank()))
        loss = (ddp(inputs) - 1).square().mean()
        dist.barrier()
        if (str(batch), dist.get_rank(), os.environ["SENNIT_JOB_RESTARTS"]) == (sys.argv[2], 1, "0"):
            os.kill(os.getpid(), 9)
        loss.backward()
        if batch % 2 == 1 if accumulates else batch != 4:
            optimizer.step()
            state.step += 1
        if batch % 2 == 1 or not accumulates:
            optimizer.zero_grad()
        state.batch += 1


sennit.torch.survive(train, sennit.torch.State(model=model, optimizer=optimizer, batch=0))
if dist.get_rank() == 0:
    print("weights", hashlib.sha256(nn.utils.parameters_to_vector(model.parameters()).detach().numpy().tobytes()).hexdigest()[:12])
