"""older_place.py FOLDER SAMPLES [drop_last] [logs] [told] [updates]: prints the step and rate after three epochs.

The folder is among the samples in format-1-torch-epochs. Two ranks wrote those, with 256 samples in batches of 32.
"""

import sys

import torch
import torch.distributed as dist

from sennit.torch import State, survive

folder, samples, *words = sys.argv[1:]
model = torch.nn.Linear(8, 1)
optimizer = torch.optim.SGD(model.parameters(), lr=0.1, momentum=0.9)
schedule = torch.optim.lr_scheduler.StepLR(optimizer, 1, 0.5)


def train(state: State) -> None:
    ddp = torch.nn.parallel.DistributedDataParallel(model)
    for batch in state.batches(torch.randn(int(samples), 8), 32, epochs=3, drop_last="drop_last" in words):
        ddp(batch.data).square().mean().backward()
        if "updates" in words:
            if batch.ends_epoch:
                optimizer.step()
                schedule.step()
            if "logs" in words and batch.ends_epoch:
                print("an epoch has ended")
            continue
        optimizer.step()
        optimizer.zero_grad()
        if batch.ends_epoch:
            schedule.step()
        if "logs" in words and dist.get_rank() == 0 and batch.ends_epoch:
            print("an epoch has ended")
    dist.barrier()
    if dist.get_rank() == 0:
        print("ends at step", state.step, "and the rate", optimizer.param_groups[0]["lr"])


told = {"sample": 64} if "told" in words else {}
survive(
    train, State(model=model, optimizer=optimizer, schedule=schedule, **told), folder=folder, wait_for_replacements=0
)
