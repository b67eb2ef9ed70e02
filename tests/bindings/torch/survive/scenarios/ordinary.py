"""An ordinary loop over epochs, with plain loaders, dropout, a seed in `train`, and a validation on one rank."""

import torch
import torch.distributed as dist
import trial
from torch import nn
from torch.utils.data import DataLoader

model = nn.Sequential(nn.Linear(8, 8), nn.BatchNorm1d(8), nn.Dropout(), nn.Linear(8, 1))
optimizer = torch.optim.Adam(model.parameters())
schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)
samples = torch.randn(24, 8)


@torch.no_grad()
def validate() -> None:
    model.eval()
    for inputs in DataLoader(samples, 12, shuffle=trial.has("shuffled"), num_workers=int(trial.has("workers"))):
        model(inputs)
    model.train()


def train(state: trial.State) -> None:
    def learn(inputs: torch.Tensor) -> None:
        ddp(inputs + offset).square().mean().backward()
        if state.step % 2:
            optimizer.step()
            optimizer.zero_grad()

    torch.manual_seed(dist.get_rank())
    offset, ddp = torch.randn(8), nn.parallel.DistributedDataParallel(model)
    step = torch.compile(learn, backend="eager") if trial.has("compiled") else learn
    optimizer.zero_grad()
    for batch in state.batches(samples, 4, epochs=3, num_workers=int(trial.has("workers"))):
        trial.meet_failure(trial.has("between") and batch.epoch == 1 and batch.begins_epoch)
        trial.meet_failure(state.step == 5)
        step(batch.data)
        if batch.ends_epoch:
            schedule.step()
            optimizer.zero_grad()
            if dist.get_rank() == 0:
                validate()


trial.run(train, model=model, optimizer=optimizer, schedule=schedule)
