"""recipes.py FOLDER STEPS [STEP...]: trains by all of these well-known recipes side by side, with all state in `State`.

A rank is killed once at each of the last steps, amid the recipes. Each rank prints a digest for each recipe.
"""

import collections
import copy
import os
import random
import signal
import sys
import warnings
import zlib
from collections.abc import Callable
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import numpy as np
import torch
import torch.distributed as dist
import torch.utils.checkpoint
from torch import nn, optim
from torch.nn.utils import parametrizations, prune
from torch.optim import lr_scheduler, swa_utils

from sennit.torch import State, survive

Own = SimpleNamespace  # What a recipe keeps in the state.
Round = Callable[[Own, nn.Module, int], Any]  # It also gets the wrapped model and the step.

folder, last_step, deadly_steps = Path(sys.argv[1]), int(sys.argv[2]), list(map(int, sys.argv[3:]))
warnings.simplefilter("ignore")
for seed in torch.manual_seed, random.seed, np.random.seed:
    seed(int(os.environ["RANK"]))
state, before_loop = State(), Own()
rounds: dict[str, tuple[Round, dict[str, Any]]] = {}


def network(*middle: nn.Module) -> nn.Sequential:
    return nn.Sequential(nn.Linear(8, 8), *middle, nn.Tanh(), nn.Linear(8, 8))


def loss_of(model: Any) -> torch.Tensor:
    return (model(inputs := torch.randn(6, 8)) - inputs.flip(1)).square().mean()


def update(own: Own, loss: torch.Tensor) -> None:
    own.optimizer.zero_grad()
    loss.backward()
    own.optimizer.step()


def plain(own: Own, ddp: nn.Module, step: int) -> None:
    update(own, loss_of(ddp))


def add(name: str, run: Round = plain, model: Any = None, optimizer: Any = optim.Adam, **options: Any) -> Own:
    model = model or network()
    setattr(state, name, own := Own(model=model, optimizer=optimizer(model.parameters(), lr=0.01)))
    rounds[name] = run, options
    return own


def scheduled(own: Own, ddp: nn.Module, step: int) -> None:
    plain(own, ddp, step)
    own.schedule.step()


def on_plateau(own: Own, ddp: nn.Module, step: int) -> None:
    update(own, loss := loss_of(ddp))
    dist.all_reduce(loss := loss.detach())
    own.schedule.step(loss)


def averaging(own: Own, ddp: nn.Module, step: int) -> None:
    scheduled(own, ddp, step)
    own.average.update_parameters(own.model)


def mean_teacher(own: Own, ddp: nn.Module, step: int) -> None:
    update(own, loss_of(lambda inputs: ddp(inputs) - own.teacher(inputs)))
    for slow, fast in zip(own.teacher.parameters(), own.model.parameters()):
        slow.data.lerp_(fast.data, 0.1)


def replaying(own: Own, ddp: nn.Module, step: int) -> None:
    own.memory.append((torch.randn(8), random.random()))
    own.epsilon *= 0.9
    inputs, reward = random.choice(own.memory)
    update(own, (ddp(inputs) - reward * own.epsilon - own.target(inputs).detach()).square().mean())
    if step % 4 == 0:
        own.target.load_state_dict(own.model.state_dict())


def going_back_to_best(own: Own, ddp: nn.Module, step: int) -> None:
    plain(own, ddp, step)
    if step % 7 == 1:
        own.best = copy.deepcopy((own.model.state_dict(), own.optimizer.state_dict()))
    if step % 7 == 6:
        own.model.load_state_dict(own.best[0])
        own.optimizer.load_state_dict(own.best[1])


def accumulating(own: Own, ddp: Any, step: int) -> None:
    if step % 3 < 2:
        with ddp.no_sync():
            return loss_of(ddp).backward()
    loss_of(ddp).backward()
    nn.utils.clip_grad_norm_(ddp.parameters(), 0.1)
    own.optimizer.step()
    own.optimizer.zero_grad()


def recurrent(own: Own, ddp: nn.Module, step: int) -> None:
    outputs, hidden = ddp(torch.randn(3, 2, 8), own.hidden)
    own.hidden = tuple(each.detach() for each in hidden)
    update(own, outputs.square().mean())


def adversarial(own: Own, ddp: nn.Module, step: int) -> None:
    made = ddp(torch.randn(6, 8))
    update(own.critic, own.critic.model(made.detach()).mean() - own.critic.model(torch.rand(6, 8)).mean())
    update(own, -own.critic.model(made).mean())


def mixing_up(own: Own, ddp: nn.Module, step: int) -> None:
    own.dice.shuffle(own.order)
    update(own, loss_of(lambda inputs: ddp(inputs.lerp(inputs[own.order], np.random.beta(1, 1)))))


def looking_ahead(own: Own, ddp: nn.Module, step: int) -> None:
    plain(own, ddp, step)
    fast = nn.utils.parameters_to_vector(ddp.parameters()).detach()
    if step % 3 == 0:
        own.slow = own.slow.lerp(fast, 0.5) if step else fast
        nn.utils.vector_to_parameters(own.slow.clone(), ddp.parameters())


def with_closure(own: Own, ddp: nn.Module, step: int) -> None:
    def closure() -> torch.Tensor:
        own.optimizer.zero_grad()
        (loss := loss_of(ddp)).backward()
        dist.all_reduce(loss := loss.detach())
        return loss

    own.optimizer.step(closure)


def in_bfloat16(own: Own, ddp: nn.Module, step: int) -> None:
    with torch.autocast("cpu", torch.bfloat16):
        loss = loss_of(ddp)
    update(own, loss)


def changing_modes(own: Own, ddp: nn.Module, step: int) -> None:
    own.model[2].p *= 0.9
    if step == 3:
        own.model[1].eval()
    plain(own, ddp, step)


def adding_a_group(own: Own, ddp: nn.Module, step: int) -> None:
    if step == 3:
        own.optimizer.add_param_group({"params": own.model[2].parameters(), "lr": 0.1})
    plain(own, ddp, step)


def pruning_again(own: Own, ddp: nn.Module, step: int) -> None:
    plain(own, ddp, step)
    own.model[1].weight_mask.view(-1)[random.randrange(64)] = 0


def scaled(own: Own, ddp: nn.Module, step: int) -> None:
    own.optimizer.zero_grad()
    own.scaler.scale(loss_of(ddp) * 1000).backward()
    own.scaler.step(own.optimizer)
    own.scaler.update()


def stopping_early(own: Own, ddp: nn.Module, step: int) -> None:
    if own.patience:
        update(own, loss := loss_of(ddp))
        dist.all_reduce(loss := loss.detach())
        own.patience, own.best = own.patience - int(loss >= own.best), min(own.best, loss.item())


def decaying(own: Own, ddp: nn.Module, step: int) -> None:
    update(own, loss := loss_of(ddp) + own.scale * own.model[0].bias.sum() / (1 + sum(own.history)))
    own.history.append(abs(loss.item()))
    own.scale *= 0.9
    own.optimizer.param_groups[0]["weight_decay"] += 0.01


def resetting(own: Own, ddp: nn.Module, step: int) -> None:
    if step % 3 == 0:
        own.meter, own.scale = Own(total=1.0), own.scale / 2
        own.optimizer.state.clear()
    update(own, loss := loss_of(lambda inputs: ddp(inputs) * own.scale / own.meter.total))
    own.meter.total += loss.item()


def reading_a_list(own: Own, ddp: nn.Module, step: int) -> None:
    if own.position == 0:
        random.shuffle(own.samples)
    update(own, ddp(own.samples[own.position]).square().mean())
    own.position = (own.position + 1) % len(own.samples)


def anchored(own: Own, ddp: nn.Module, step: int) -> None:
    own.optimizer.param_groups[0]["lr"] = before_loop.rate / (1 + step)
    update(own, loss_of(lambda inputs: ddp(inputs) - before_loop.model(inputs)))


def thawing(own: Own, ddp: nn.Module, step: int) -> None:
    own.model[0].requires_grad_(step >= 10)
    plain(own, ddp, step)


class Skipping(nn.Sequential):
    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        return random.choice(self)(inputs)


class Recomputing(nn.Sequential):
    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        return torch.utils.checkpoint.checkpoint(super().forward, inputs, use_reentrant=False)


for kind in "Adadelta Adagrad AdamW Adamax ASGD NAdam RAdam RMSprop Rprop SGD".split():
    add(kind, optimizer=getattr(optim, kind))
for kind, arguments in {
    "OneCycleLR": (0.1, 100),
    "CosineAnnealingLR": (9,),
    "CosineAnnealingWarmRestarts": (2, 2),
    "MultiStepLR": ([2, 7],),
    "LambdaLR": (lambda step: 1 / (1 + step),),
    "MultiplicativeLR": (lambda _: 0.9,),
}.items():
    own = add(kind, scheduled)
    own.schedule = getattr(lr_scheduler, kind)(own.optimizer, *arguments)
own = add("warm_up", scheduled)
phases = [lr_scheduler.LinearLR(own.optimizer), lr_scheduler.ExponentialLR(own.optimizer, 0.9)]
own.schedule = lr_scheduler.SequentialLR(own.optimizer, phases, [6])
own = add("plateau", on_plateau)
own.schedule = lr_scheduler.ReduceLROnPlateau(own.optimizer, patience=1)
own = add("swa", averaging)
own.schedule, own.average = swa_utils.SWALR(own.optimizer, 0.05), swa_utils.AveragedModel(own.model)
add("mean_teacher", mean_teacher).teacher = network().requires_grad_(False)
vars(add("replay", replaying)).update(target=network(), memory=collections.deque(maxlen=4), epsilon=1.0)
add("best", going_back_to_best)
add("accumulation", accumulating)
add("bucket_views", accumulating, gradient_as_bucket_view=True)
add("lstm", recurrent, nn.LSTM(8, 8, 2, dropout=0.1)).hidden = None
critic = network(nn.utils.spectral_norm(nn.Linear(8, 8)))
add("gan", adversarial).critic = Own(model=critic, optimizer=optim.RMSprop(critic.parameters()))
vars(add("mixup", mixing_up)).update(dice=np.random.default_rng(1), order=list(range(6)))
add("lookahead", looking_ahead)
add("lbfgs", with_closure, optimizer=lambda each, lr: optim.LBFGS(each, lr, max_iter=2))
add("bfloat16", in_bfloat16)
add("modes", changing_modes, network(nn.BatchNorm1d(8), nn.Dropout()))
add("own_buffers", model=network(nn.BatchNorm1d(8, momentum=None)), broadcast_buffers=False)
add("groups", adding_a_group, optimizer=lambda each, lr: optim.Adam(list(each)[:2], lr))
add("pruning", pruning_again, network(prune.random_unstructured(nn.Linear(8, 8), "weight", 0.2)))
add("weight_norm", model=network(nn.utils.weight_norm(nn.Linear(8, 8))))
add("orthogonal", model=network(parametrizations.orthogonal(nn.Linear(8, 8))))
add("spectral_norm", model=network(parametrizations.spectral_norm(nn.Linear(8, 8))))
add("transformer", model=nn.TransformerEncoderLayer(8, 2, 16))
add("shared_layer", model=network(*[nn.Linear(8, 8)] * 2))
add("skipping", model=Skipping(network(), network()), find_unused_parameters=True)
add("recomputing", model=Recomputing(network(nn.Dropout())))
add("static_graph", static_graph=True)
# PyTorch 1.13 has no scaler for the CPU.
scaler = torch.amp.GradScaler("cpu", 2.0**127) if hasattr(torch.amp, "GradScaler") else torch.cuda.amp.GradScaler()
add("scaler", scaled).scaler = scaler
vars(add("early_stopping", stopping_early)).update(best=9.0, patience=8)
vars(add("decay", decaying)).update(scale=1.0, history=[])
add("resets", resetting).scale = 1.0
vars(add("position", reading_a_list)).update(samples=list(torch.randn(5, 8)), position=0)
add("anchored", anchored)
add("thawing", thawing, find_unused_parameters=True)


def train(state: State) -> None:
    owns = {name: getattr(state.first, name) for name in rounds}
    wrapped = {name: nn.parallel.DistributedDataParallel(own.model, **rounds[name][1]) for name, own in owns.items()}
    before_loop.model = copy.deepcopy(state.first.anchored.model).requires_grad_(False)
    before_loop.rate = state.first.anchored.optimizer.param_groups[0]["lr"]
    os.write(1, f"begins at step {state.saved.step}\n".encode())
    for step in state.steps(last_step):
        for name, (run, _) in rounds.items():
            is_victim = name == "recomputing" and step in deadly_steps and dist.get_rank() == step % 3
            if is_victim and not (mark := folder.with_suffix(f".{step}")).exists():
                mark.touch()
                os.kill(os.getpid(), signal.SIGKILL)
            run(owns[name], wrapped[name], step)


survive(train, state, folder=folder)
for name in rounds:
    models = [each for each in vars(getattr(state, name)).values() if isinstance(each, nn.Module)]
    weights = b"".join(each.numpy().tobytes() for model in models for each in model.state_dict().values())
    os.write(1, f"weights {name} {dist.get_rank()} {zlib.crc32(weights):08x}\n".encode())
