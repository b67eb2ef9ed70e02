"""noticed_workers.py FOLDER: trains, with a worker that loads its batches, until it has notice."""

import os
import sys
import time

import torch

from sennit.torch import State, survive

model = torch.nn.Linear(8, 1)
optimizer = torch.optim.SGD(model.parameters(), lr=0.01)


class Slow:
    def __len__(self) -> int:
        return 600

    def __getitem__(self, index: int) -> torch.Tensor:
        if index // 2 == 10:
            os.write(1, f"rank {os.getppid()} worker {os.getpid()}\n".encode())
        time.sleep(0.1)
        return torch.ones(8)


def train(state: State) -> None:
    ddp = torch.nn.parallel.DistributedDataParallel(model)
    for batch in state.batches(Slow(), 1, shuffle=False, num_workers=1):
        optimizer.zero_grad()
        ddp(batch.data).square().mean().backward()
        optimizer.step()


survive(train, State(model=model, optimizer=optimizer), folder=sys.argv[1])
