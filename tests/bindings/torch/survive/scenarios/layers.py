"""Eight steps of a model whose layers or optimizer hold more than weights. The victim is killed in step 4."""

import copy

import torch
import torch.distributed as dist
import trial
from torch import nn
from trial import State, has


class Model(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.first = nn.utils.spectral_norm(nn.Linear(8, 8)) if has("spectral") else nn.Linear(8, 8)
        self.middle = torch.ao.quantization.FakeQuantize() if has("quantization") else nn.Tanh()
        self.norm = nn.BatchNorm1d(8) if has("batch_norm") else nn.Identity()
        self.heads = nn.ModuleList(nn.Linear(8, 1) for _ in range(3 if has("unused_heads") else 1))
        self.frozen = copy.deepcopy(self.heads[0]).requires_grad_(False)
        self.rows = 0
        self.register_buffer("table", torch.zeros(1, 1), persistent=False)
        self.register_buffer("temperature", torch.ones(()))

    def forward(self, inputs: torch.Tensor, step: int) -> torch.Tensor:
        if has("assigned"):
            self.frozen.weight.data = self.frozen.weight.data.lerp(self.heads[0].weight.data, 0.1)
        if has("in_place"):
            self.frozen.weight.data.lerp_(self.heads[0].weight.data, 0.1)
        if has("cache") and len(inputs) > self.rows:
            self.rows, self.table = len(inputs), torch.arange(len(inputs)).cos()[:, None]
        hidden = self.norm(self.middle(self.first(inputs))) + self.table[: len(inputs)]
        return self.heads[step % len(self.heads)](hidden) * self.temperature.clone() - self.frozen(inputs)


def step(state: State, ddp: nn.Module) -> None:
    # In a job that shrinks every rank has the same data, so that one alone computes the same.
    inputs = torch.randn(8 + state.step, 8) if has("shrink") else trial.data(state.step)
    calls = 0

    def closure() -> torch.Tensor:
        nonlocal calls
        calls += 1
        is_due = (state.step, calls) == (4, 3 if has("lbfgs") else 1)
        optimizer.zero_grad(set_to_none=has("none"))
        trial.meet_failure(is_due and has("early"))
        loss = (ddp(inputs, state.step if has("unused_heads") else 0) - inputs.sum(1, keepdim=True)).square().mean()
        trial.meet_failure(is_due)
        loss.backward()
        dist.all_reduce(loss := loss.detach())
        return loss

    optimizer.step(closure)


def train(state: State) -> object:
    ddp = nn.parallel.DistributedDataParallel(
        state.model, find_unused_parameters=has("unused_heads"), broadcast_buffers=not has("shrink")
    )
    with ddp.join(enable=has("join")):
        for _ in state.steps(8):
            model.train()
            step(state, ddp)
            if has("anneal") and state.step % 4 == 3:
                model.eval()(torch.ones(4, 8), 0)
                model.temperature /= 2
    return f"{len(graphs)} graphs"


model, graphs = Model(), []
optimizer = (
    torch.optim.LBFGS(model.parameters(), 0.1, 5) if has("lbfgs") else torch.optim.Adam(model.parameters(), 0.05)
)
called = model
if has("compiled"):
    called = torch.compile(model, backend=lambda graph, _: graphs.append(graph) or graph.forward, fullgraph=True)
trial.run(train, {"wait_for_replacements": 0 if has("shrink") else None}, model=called, optimizer=optimizer)
