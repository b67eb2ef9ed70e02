"""An ordinary loop over epochs, with plain loaders, dropout, a seed in `train`, and a validation after the commit."""

import itertools

import torch
import torch.distributed as dist
import trial
from torch import nn
from torch.utils.data import DataLoader, DistributedSampler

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
    offset, ddp, sampler = torch.randn(8), nn.parallel.DistributedDataParallel(model), DistributedSampler(samples)
    loader = DataLoader(samples, 4, sampler=sampler, num_workers=int(trial.has("workers")))
    step = torch.compile(learn, backend="eager") if trial.has("compiled") else learn
    optimizer.zero_grad()
    for epoch in range(state.epoch, 3):
        trial.meet_failure(trial.has("between") and epoch == 1)
        sampler.set_epoch(epoch)
        for inputs in itertools.islice(loader, state.batch, None):
            trial.meet_failure(state.step == 5)
            step(inputs)
            state.step, state.batch = state.step + 1, state.batch + 1
            state.commit()
        schedule.step()
        state.epoch, state.batch = epoch + 1, 0
        optimizer.zero_grad()
        state.commit()
        if dist.get_rank() == 0:
            validate()


trial.run(train, model=model, optimizer=optimizer, schedule=schedule, epoch=0, batch=0)
