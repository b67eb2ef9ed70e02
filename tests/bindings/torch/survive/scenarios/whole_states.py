"""States with parts that a commit could overlook. The first word of a case names a class, and the second its way.

The victim is killed at step 10 of 30, as it gets its batch. See trial.py.
"""

import os
from typing import Any

import numpy as np
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.algorithms.ddp_comm_hooks.default_hooks import allreduce_hook
from trial import State, has, run, strike, words

torch.manual_seed(int(os.environ["RANK"]))


class Loop:
    def __init__(self) -> None:
        self.held: dict[str, Any] = {}
        self.model = self.make_model()
        self.optimizer = self.make_optimizer()

    def make_model(self) -> Any:
        return nn.Linear(16, 16)

    def make_optimizer(self) -> torch.optim.Optimizer:
        return torch.optim.SGD(self.model.parameters(), lr=0.05, momentum=0.9)

    def wrap(self) -> Any:
        return nn.parallel.DistributedDataParallel(self.model)

    def batch(self) -> torch.Tensor:
        return torch.randn(32, 16)

    def differentiate(self, wrapped: Any, inputs: torch.Tensor) -> None:
        (wrapped(inputs) - 1).square().mean().backward()

    def train(self, state: State) -> None:
        self.state, wrapped = state, self.wrap()
        for step in state.steps(30):
            self.optimizer.zero_grad()
            strike(step == 10)
            self.differentiate(wrapped, self.batch())
            self.optimizer.step()


class Transformed(Loop):
    def make_model(self) -> Any:
        return nn.Linear(16, 16, bias=False)

    def wrap(self) -> Any:
        return torch.func.grad(self.loss)

    def loss(self, weight: torch.Tensor, inputs: torch.Tensor) -> torch.Tensor:
        scale = 1 / (1 + self.state.step) if has("state") else 1
        if has("no_grad"):
            with torch.no_grad():
                scale = 1 / inputs.abs().max()
        return scale * (inputs @ weight - 1).square().mean()

    def differentiate(self, wrapped: Any, inputs: torch.Tensor) -> None:
        self.model.weight.grad = wrapped(self.model.weight.detach(), inputs)
        dist.all_reduce(self.model.weight.grad)


def clip(parameter: torch.Tensor) -> None:
    parameter.grad.clamp_(-0.01, 0.01)


class Clipped(Loop):
    def make_model(self) -> Any:
        model = super().make_model()
        self.nodes = {each: torch.autograd.graph.get_gradient_edge(each).node for each in model.parameters()}
        for parameter, node in self.nodes.items():
            if has("node"):
                node.register_hook(lambda *_, own=parameter: clip(own))
            else:
                parameter.register_post_accumulate_grad_hook(clip)
        return model

    def wrap(self) -> Any:
        return self.model


def quantize(group: Any, bucket: dist.GradBucket) -> torch.futures.Future[torch.Tensor]:
    scale = bucket.buffer().abs().max() / 127 if has("own_scale") else 1 / 1024
    bucket.buffer().div_(scale).round_().clamp_(-127, 127).mul_(scale)
    return allreduce_hook(group, bucket)


class Quantized(Loop):
    def make_model(self) -> Any:
        return nn.Sequential(nn.Linear(16, 600), nn.Linear(600, 600), nn.Linear(600, 16))

    def make_optimizer(self) -> torch.optim.Optimizer:
        return torch.optim.SGD(self.model.parameters(), lr=0.01)

    def wrap(self) -> Any:
        wrapped = super().wrap()
        wrapped.register_comm_hook(None, quantize)
        return wrapped


class Noisy(Loop):
    def __init__(self) -> None:
        super().__init__()
        self.held["noise"] = np.random.default_rng(1)

    def batch(self) -> torch.Tensor:
        noise = self.held["noise"].spawn(1)[0] if has("spawning") else self.held["noise"]
        return torch.from_numpy(noise.random((32, 16), np.float32))


class Prepared(Loop):
    def make_model(self) -> Any:
        return nn.Sequential(nn.Embedding(500, 16), nn.utils.spectral_norm(nn.Linear(16, 16)))

    def wrap(self) -> Any:
        with torch.no_grad():
            if has("forward"):
                self.model(torch.tensor([0]))
            elif has("row"):
                self.model[0].weight[1].zero_()
            else:
                self.model[0].weight.fill_(0.5)
        return super().wrap()

    def batch(self) -> torch.Tensor:
        return torch.randint(4, (32,))


class Thawed(Loop):
    def make_model(self) -> Any:
        model = nn.Sequential(nn.Linear(16, 16), nn.Linear(16, 16))
        self.held["factor"] = factor = torch.zeros(())
        self.handle = model[0].weight.register_hook(lambda gradient: gradient * factor)
        return model

    def batch(self) -> torch.Tensor:
        if self.state.step == 5:
            self.handle.remove() if has("removed") else self.state.factor.fill_(1)
        return super().batch()


class Replayed(Loop):
    def __init__(self) -> None:
        super().__init__()
        self.held.update(memory=None, view=None)

    def batch(self) -> torch.Tensor:
        state = self.state
        if state.memory is None:
            state.memory = np.zeros((8, 32, 16), np.float32) if has("array") else torch.zeros(8, 32, 16)
            state.view = torch.as_tensor(state.memory).view(-1, 16)
        state.memory[state.step % 8] = super().batch()
        return state.view


class Autoencoder(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.encoder = nn.Linear(16, 4)
        self.decoder = self.encoder.weight.t() if has("kept") else None

    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        return nn.functional.linear(self.encoder(inputs), self.decoder if has("kept") else self.encoder.weight.t())


class Tied(Loop):
    def make_model(self) -> Any:
        return Autoencoder()


class Masked(Loop):
    """It has a frozen parameter of the dtype that the second word names."""

    def make_model(self) -> Any:
        model = super().make_model()
        model.mask = nn.Parameter(torch.ones(16).to(getattr(torch, words[1])), requires_grad=False)
        return model


loop = globals()[words[0]]()
run(loop.train, model=loop.model, optimizer=loop.optimizer, **loop.held)
