"""Three epochs of five batches, with a step after every second, so that gradients are carried into the next epoch.
It commits after each batch. The victims are killed in the batch of the second epoch that the case names, as by `in_1`.
"""

import contextlib
import copy
import os

import torch
import trial
from torch import nn
from torch.utils.data import TensorDataset
from trial import State, has


class Model(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.table = nn.Embedding(50, 8, max_norm=1.0 if has("max_norm") else None)
        self.first = nn.utils.spectral_norm(nn.Linear(8, 8)) if has("skip") else nn.Linear(8, 8)
        self.norm = torch.ao.quantization.FakeQuantize() if has("quantization") else nn.BatchNorm1d(8)
        self.heads = nn.ModuleList(nn.Linear(8, 1) for _ in range(2 if has("unused_heads") else 1))

    def forward(self, inputs: torch.Tensor, number: int) -> torch.Tensor:
        hidden = self.norm(self.first(inputs + self.table(torch.tensor(number))))
        return self.heads[number % len(self.heads)](hidden)


def end_epoch(state: State) -> None:
    if has("cleared"):
        optimizer.zero_grad()
    if has("best"):
        state.best.requires_grad_(False).load_state_dict(model.heads.state_dict())
    if has("average"):
        state.averaged.update_parameters(model.heads)
    if len(optimizer.param_groups) == 1:
        optimizer.add_param_group({"params": model.first.parameters(), "lr": 0.002})


def train(state: State) -> None:
    ddp = nn.parallel.DistributedDataParallel(
        model, find_unused_parameters=has("unused_heads"), gradient_as_bucket_view=has("bucket_views")
    )
    if has("restoring"):
        state.restore()
    for (inputs, labels), epoch, _, ends_epoch in state.batches(dataset, 4, epochs=3, drop_last=True):
        is_due, updates = epoch == 1 and has(f"in_{state.batch}"), state.batch % 2 == 1
        if has("early"):
            trial.meet_failure(is_due)
        with ddp.no_sync() if has("no_sync") and not updates else contextlib.nullcontext():
            loss = (ddp(inputs, epoch * 5 + state.batch) - labels).square().mean()
            trial.strike(is_due and not has("early"))
            loss.backward()
        state.batch += 1
        state.updates += updates or has("counted")
        if updates:
            if not (has("skip") and state.updates == 3):  # As after an overflow.
                optimizer.step()
            model.zero_grad(set_to_none=True) if has("none") else model.zero_grad()
        if ends_epoch:
            end_epoch(state)
            state.batch = 0


samples = torch.randn((16 if has("no_leftover") else 20) * int(os.environ["WORLD_SIZE"]), 8)
dataset, model = TensorDataset(samples, samples.sum(1, keepdim=True)), Model()
optimizer = torch.optim.SGD([*model.table.parameters(), *model.heads.parameters()], 0.02, momentum=0.9)
if not has("new_group"):
    optimizer.add_param_group({"params": model.first.parameters()})
copies = {"best": copy.deepcopy(model.heads), "averaged": torch.optim.swa_utils.AveragedModel(model.heads)}
options = {"wait_for_replacements": 0 if has("shrink") else None}
trial.run(train, options, model=model, optimizer=optimizer, batch=0, updates=0, **copies)
