"""repeated_failures.py state|restore: where a reader of data is kept, while rank 1 is killed five times."""

import os
import resource
import signal
import sys
from pathlib import Path

import torch

from sennit.torch import State, survive

rank, is_restored = int(os.environ["RANK"]), sys.argv[1] == "restore"
model = torch.nn.Linear(512, 512, bias=False)
optimizer = torch.optim.SGD(model.parameters(), lr=0.01)


class Reader:
    position = 0

    def state_dict(self) -> dict[str, int]:
        return {"position": self.position}

    def load_state_dict(self, saved: dict[str, int]) -> None:
        vars(self).update(saved)


def train(state: State) -> None:
    ddp = torch.nn.parallel.DistributedDataParallel(model)
    reader = Reader() if is_restored else state.first.reader
    if is_restored:
        state.first.restore(reader=reader)
    for step in state.steps(17):
        assert reader.position == step
        reader.position += 1
        if (rank, step % 3) == (1, 2) and not (mark := Path(f"{sys.argv[1]}.{step}")).exists():
            mark.touch()
            os.kill(os.getpid(), signal.SIGKILL)
        if (rank, step % 3) == (0, 1):
            os.write(1, f"peak MiB {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10}\n".encode())
        ddp(torch.randn(4, 512)).square().mean().backward()
        optimizer.step()
        optimizer.zero_grad(set_to_none=True)


survive(train, State(model=model, optimizer=optimizer, reader=None if is_restored else Reader()))
