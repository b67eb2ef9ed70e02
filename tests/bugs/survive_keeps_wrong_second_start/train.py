"""Trains in the loop that argv[1] names. The ranks from argv[3] on are killed in step 4, one for each attempt at it. Each leaves a file in the folder argv[2]."""
import hashlib, itertools, os, sys, time
from pathlib import Path
import torch
import torch.distributed as dist
from torch import nn
import sennit.torch

kind, marks, victims = sys.argv[1], Path(sys.argv[2]), list(map(int, sys.argv[3:]))
torch.manual_seed(0)
model = nn.Linear(8, 1)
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


def decay_beside_time(state, ddp):
    while state.step < 6:
        state.progress["began"] = time.time()
        state.progress["noise"] *= 0.5
        finish(state, forward(ddp, state.step) * state.progress["noise"])


def position_beside_time(state, ddp):
    for batch in range(state.progress["batch"], 6):
        state.progress.update(batch=batch, began=time.time())
        finish(state, forward(ddp, batch))


def lost_amid_second_start(loop):
    def train(state, ddp):
        if state.step == 4 and victims[1:] == [dist.get_rank()] and len(list(marks.iterdir())) == 1 and next(calls) == 1:
            (marks / "1").touch()
            os.kill(os.getpid(), 9)
        loop(state, ddp)
    calls = itertools.count()
    return train


decay_lost_early, position_lost_early = map(lost_amid_second_start, (decay_beside_time, position_beside_time))
sennit.torch.survive(lambda state: globals()[kind](state, nn.parallel.DistributedDataParallel(model)),
                     sennit.torch.State(model=model, optimizer=optimizer, schedule=schedule, progress={"batch": 0, "noise": 1.0}))
if dist.get_rank() == 0:
    print("weights", hashlib.sha256(model.weight.detach().numpy().tobytes()).hexdigest()[:12])
