"""upgraded.py FOLDER EPOCHS [average|layer|deleted [STEP]]: the guide's loop over epochs, with more in its state.

Rank 0 is killed at that step. With the variable UNSAID, it does not say why an older commit lacks the average.
Commit c69290e7 wrote the samples in format-1-torch-epochs, by the loop of its own guide.
"""

import copy
import os
import signal
import sys

import torch
from torch import nn

from sennit.torch import State, survive

folder, epochs, *words = sys.argv[1:]
torch.manual_seed(1)
dataset = torch.utils.data.TensorDataset(torch.randn(256, 8), torch.randn(256, 1))
average = copy.deepcopy(model := nn.Linear(8, 1))
optimizer = torch.optim.SGD(model.parameters(), lr=0.1, momentum=0.9)
schedule = torch.optim.lr_scheduler.StepLR(optimizer, 1, 0.5)


def train(state: State) -> None:
    ddp = nn.parallel.DistributedDataParallel(model)
    for batch in state.batches(dataset, 32, epochs=int(epochs), end_older_epoch=schedule.step):
        os.write(1, b"round\n")
        inputs, labels = batch.data
        nn.functional.mse_loss(ddp(inputs), labels).backward()
        optimizer.step()
        optimizer.zero_grad(set_to_none=True)
        if words == ["deleted"] and state.step == 0:
            del state.average
        if words and "deleted" not in words:
            average.weight.data.lerp_(model.weight.data, 0.1)
        if words[1:] == [str(state.step)] and os.environ["RANK"] == os.environ["SENNIT_JOB_RESTARTS"] == "0":
            os.kill(os.getpid(), signal.SIGKILL)
        if batch.ends_epoch:
            schedule.step()


state = State(model=model, optimizer=optimizer, schedule=schedule)
if words:
    (model if "layer" in words else state).average = average
told = {"added" if "average" in words else "deleted": ["average"]} if "average" in vars(state) else {}
survive(train, state, folder=folder, **{} if "UNSAID" in os.environ else told)
os.write(1, f"weights {model.weight.tolist()} {average.weight.tolist()}\n".encode())
os.write(1, f"attributes {sorted(vars(state))}\n".encode())
