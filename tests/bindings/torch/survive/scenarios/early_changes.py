"""Three epochs of two steps, with the peculiarities that the case names. The victims are killed in step 4."""

import torch
import trial
from torch import nn
from trial import State, has


class Gated(nn.Linear):
    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        inputs = nn.functional.linear(inputs, self.weight, self.bias)
        return inputs * torch.sigmoid(1.7 * inputs) + torch.tanh(inputs) * inputs


class Mixed(nn.Linear):
    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        with torch.cpu.amp.autocast():  # Without it the types do not match.
            return nn.functional.linear(inputs.to(torch.bfloat16), self.weight, self.bias).float()


class Model(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.first = torch.jit.script((Mixed if has("autocast") else Gated)(8, 8)) if has("script") else nn.Linear(8, 8)
        self.student, self.teacher = nn.Linear(8, 8), nn.Linear(8, 8).requires_grad_(has("frozen_late"))
        self.table = nn.Embedding(50, 8, max_norm=1.0 if has("max_norm") else None)
        self.register_buffer("scale", torch.ones(()))
        self.calls = 0

    def get_extra_state(self) -> int | None:
        return self.calls if has("extra_state") else None

    def set_extra_state(self, calls: int | None) -> None:
        self.calls = self.calls if calls is None else calls

    def move_teacher(self) -> None:
        self.teacher.weight.data.lerp_(self.student.weight.data, 0.1)

    def forward(self, inputs: torch.Tensor, row: int = 0) -> torch.Tensor:
        if has("momentum"):
            self.move_teacher()
        if has("parameter"):
            self.student.weight.data.mul_(0.99)
        if has("attribute"):
            self.calls += 1
        inputs = inputs + self.table(torch.arange(16) + row) + self.calls
        with torch.no_grad():
            target = self.teacher(inputs)
        return (self.student(self.first(inputs)).tanh() * self.scale - target).square().mean()


model = Model()
optimizer = torch.optim.Adam(model.parameters(), 0.02)


def step(state: State, ddp: nn.Module) -> None:
    inputs = trial.data(state.step)
    optimizer.zero_grad()
    if has("state"):
        state.noise *= 0.9
    if has("count"):
        state.samples += 16
        inputs += state.samples / 100
    if has("momentum_in_loop"):
        model.move_teacher()
    if has("two_networks"):
        model.student(inputs).sum().backward()
    if has("accumulation"):
        with ddp.no_sync():
            ddp(-inputs, 16).backward()
        state.samples += 16
    loss = ddp(inputs * state.noise, state.step)
    if state.step == 4 and not has("between_epochs"):
        trial.meet_failure(True)
    loss.backward()
    with torch.inference_mode(has("inference_mode")):
        optimizer.step()


def end_epoch() -> None:
    if has("bare_validation"):
        model(torch.ones(16, 8))
    if has("two_networks"):
        model.first(torch.ones(16, 8))
    if has("saliency"):
        model.eval()(torch.ones(16, 8, requires_grad=True)).backward()
    if has("new_teacher"):
        model.teacher.load_state_dict(model.student.state_dict())
    if has("new_scale"):
        model.scale /= 2
    if has("pruning"):
        model.student.weight.data *= model.student.weight.abs() > 0.1


def train(state: State) -> None:
    model.teacher.requires_grad_(False)
    if has("trace"):
        torch.jit.trace(model, torch.ones(16, 8))
    ddp = nn.parallel.DistributedDataParallel(model)
    for number in state.steps(6):
        if number % 2 == 0:
            model.train()
        if number == 4 and has("between_epochs"):
            trial.meet_failure(True)
        step(state, ddp)
        if number % 2:
            end_epoch()


trial.run(train, model=model, optimizer=optimizer, samples=0, noise=1.0)
