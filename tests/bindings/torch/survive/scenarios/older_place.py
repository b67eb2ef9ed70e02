"""older_place.py FOLDER SAMPLES PLACE [drop_last] [logs] [told] [updates] [grows] [unsaid]: trains until epoch 3.

The folder is `fresh`, or among the samples in format-1-torch-epochs. Two ranks wrote those, with 256 samples in batches
of 32. The weights must be those of a plain loop that goes on from that place in the folder's epoch.
"""

import copy
import sys
from typing import Any

import torch
import torch.distributed as dist
from torch.nn.functional import mse_loss

from sennit.torch import State, survive

folder, samples, place, words = sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), sys.argv[4:]
BATCHES_AND_EPOCH = {"fresh": (0, 0), "amid": (6, 1), "finished": (8, 1), "between": (8, 2), "stepless": (8, 2)}
torch.manual_seed(1)
inputs, labels = (torch.cat([each, -each])[:samples] for each in (torch.randn(256, 8), torch.randn(256, 1)))
plain = copy.deepcopy(model := torch.nn.Linear(8, 1))


def learners_of(module: torch.nn.Module) -> tuple[Any, Any]:
    optimizer = torch.optim.SGD(module.parameters(), lr=0.1, momentum=0.9)
    return optimizer, torch.optim.lr_scheduler.StepLR(optimizer, 1, 0.5)


def train_plainly(ranks: int) -> None:
    """Does the work of all ranks of both jobs."""
    optimizer, schedule = learners_of(plain)

    def order_of(epoch: int, count: int) -> torch.Tensor:
        return torch.randperm(count, generator=torch.Generator().manual_seed(epoch))

    def learn(indices: torch.Tensor, ranks: int, updates: bool = True) -> None:
        for own in (indices[rank::ranks] for rank in range(ranks)):
            (mse_loss(plain(inputs[own]), labels[own]) / ranks).backward()
        if updates:
            optimizer.step()
            optimizer.zero_grad()

    batches, first_epoch = BATCHES_AND_EPOCH[folder]
    for epoch, batch in (divmod(each, 4) for each in range(batches)):
        learn(order_of(epoch, 256).split(64)[batch], 2)
        if batch == 3 and epoch < first_epoch:
            schedule.step()
    for epoch in range(first_epoch, 3):
        rounds = list(order_of(epoch, samples)[place * (epoch == first_epoch) :].split(32 * ranks))
        if len(rounds[-1]) < (32 * ranks if "drop_last" in words else 1):
            rounds.pop()
        elif len(rounds[-1]) < ranks:
            rounds[-2:] = [torch.cat(rounds[-2:])]
        for indices in rounds:
            learn(indices, ranks, "updates" not in words or indices is rounds[-1])
        if rounds or "updates" not in words:
            schedule.step()


def train(state: State) -> None:
    ddp = torch.nn.parallel.DistributedDataParallel(model)
    end = None if "unsaid" in words else tuple if "updates" in words else schedule.step
    for batch in state.batches(range(samples), 32, epochs=3, drop_last="drop_last" in words, end_older_epoch=end):
        mse_loss(ddp(inputs[batch.data]), labels[batch.data]).backward()
        if "updates" in words:
            if batch.ends_epoch:
                optimizer.step()
                optimizer.zero_grad()
                schedule.step()
            continue
        optimizer.step()
        optimizer.zero_grad()
        if batch.ends_epoch:
            schedule.step()
        if "logs" in words and dist.get_rank() == 0 and batch.ends_epoch:
            print("an epoch has ended")
    train_plainly(dist.get_world_size())
    torch.testing.assert_close(model.state_dict(), plain.state_dict(), rtol=0, atol=1e-6)
    dist.barrier()
    if dist.get_rank() == 0:
        print("ends at step", state.step, "and the rate", optimizer.param_groups[0]["lr"])


optimizer, schedule = learners_of(model)
told = {"sample": 64} if "told" in words else {}
first = State(model=model, optimizer=optimizer, schedule=schedule, **told)
survive(train, first, folder=folder, wait_for_replacements=0, grow_to=4 if "grows" in words else None, per_rank=[])
