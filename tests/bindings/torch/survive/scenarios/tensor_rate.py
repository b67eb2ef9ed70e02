"""The guide's loop over `steps` or `epochs`, with a rate that is a `float` or a `tensor`. See trial.py."""

import torch
from trial import State, has, run, strike

dataset, model = torch.randn(40, 8), torch.nn.Linear(8, 1)
optimizer = torch.optim.Adam(model.parameters(), lr=torch.tensor(0.01) if has("tensor") else 0.01)
schedule = torch.optim.lr_scheduler.StepLR(optimizer, 1, 0.9)


def train(state: State) -> None:
    ddp = torch.nn.parallel.DistributedDataParallel(model)
    for batch in state.batches(dataset, 4, epochs=4) if has("epochs") else state.steps(20):
        inputs = batch.data if has("epochs") else torch.randn(32, 8)
        strike(state.step == 10)
        (ddp(inputs) - inputs.sum(1, keepdim=True)).square().mean().backward()
        optimizer.step()
        optimizer.zero_grad()
        if has("epochs") and batch.ends_epoch:
            schedule.step()


run(train, model=model, optimizer=optimizer, schedule=schedule)
