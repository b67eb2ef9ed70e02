"""Loops that keep all in `State`, and whose set-up or data depend on it. The victim is killed in step 7.

The case's first word names the loop. A second word names the trigger, and without one the loop is the control.
"""

import collections
import copy
import os
import random
import time
import types
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist
import trial
from torch import Tensor, nn
from torch.distributed.algorithms.ddp_comm_hooks.default_hooks import fp16_compress_hook
from torch.nn.parallel import DistributedDataParallel
from trial import State, has

rank = int(os.environ["RANK"])
data = torch.randn(40, 8)
torch.manual_seed(rank)
random.seed(rank)
model = nn.Sequential(nn.Linear(8, 8), nn.Tanh(), nn.Linear(8, 8))
optimizer = torch.optim.Adam(model.parameters(), lr=0.01)


def strike(state: State) -> None:
    trial.strike(state.step == 7)


def learn(forward: Callable[[Tensor], Tensor], inputs: Tensor, learner: torch.optim.Optimizer = optimizer) -> float:
    learner.zero_grad()
    loss = (forward(inputs) - inputs.flip(1)).square().mean()
    loss.backward()
    learner.step()
    return loss.item()


def run(train: Callable[[State], object], options: dict[str, Any] | None = None, **attributes: Any) -> None:
    trial.run(train, options, model=model, optimizer=optimizer, **attributes)


def thawing() -> None:
    def train(state: State) -> None:
        ddp = DistributedDataParallel(model, find_unused_parameters=True)
        for step in state.steps(16):
            strike(state)
            model[0].requires_grad_(step >= (9 if has("late") else 5))
            learn(ddp, torch.randn(6, 8))

    run(train)


def wrapping_again() -> None:
    model[0].requires_grad_(False)

    def train(state: State) -> None:
        def wrap() -> DistributedDataParallel:
            ddp = DistributedDataParallel(model)
            ddp.register_comm_hook(None, fp16_compress_hook)
            return ddp

        ddp = wrap()
        for step in state.steps(16):
            strike(state)
            if step == 5:
                model[0].requires_grad_(True)
                ddp = wrap()
            learn(ddp, torch.randn(6, 8))

    run(train)


def renewing() -> None:
    model[1] = nn.Sequential(nn.BatchNorm1d(8, affine=False), nn.Dropout(0.2))

    def train(state: State) -> None:
        ddp = DistributedDataParallel(state.model, find_unused_parameters=True)
        for step in state.steps(16):
            strike(state)
            if not (ddp if has("switches") else state.model).training:
                ddp.train()
            if step == 3:
                if has("head"):
                    model[2].weight, model[2].bias = nn.Linear(8, 8).parameters()
                if has("model"):
                    state.model = copy.deepcopy(model)
                optimizer.state.clear()
                optimizer.param_groups[0]["params"] = list(model.parameters())
                ddp = DistributedDataParallel(
                    state.model, find_unused_parameters=True, **({"broadcast_buffers": False} if has("options") else {})
                )
                ddp.require_backward_grad_sync = not has("switches")
                if has("hook"):
                    ddp.register_comm_hook(None, fp16_compress_hook)
            learn(ddp, torch.randn(6, 8), state.optimizer)
            if step % 7 == 6:
                ddp.eval()

    run(train)


def casting() -> None:
    def train(state: State) -> None:
        ddp = DistributedDataParallel(model)
        for step in state.steps(12):
            strike(state)
            if step == 3:
                ddp = DistributedDataParallel(model.double() if has("double") else model)
            learn(ddp, torch.randn(6, 8).to(model[0].bias), state.plain)

    run(train, plain=torch.optim.SGD(model.parameters(), 0.1))


class Herald:
    """Leaves a file when rank 0 has packed the state for a commit. What `state.restore` adds is packed last."""

    def __init__(self, state: State):
        self.state = state

    def state_dict(self) -> dict[str, Any]:
        if rank == 0:
            Path(f"{trial.marks}.packed.{self.state.step}").touch()
        return {}

    def load_state_dict(self, _: Any) -> None:
        pass

    def await_commit(self, step: int) -> None:
        while not Path(f"{trial.marks}.packed.{step}").exists():
            time.sleep(0.01)


def overlapping() -> None:
    """Rank 1 is late, so that what rank 0 has started is still pending as it comes to the commit."""

    def train(state: State) -> None:
        work, group, pool = None, dist.new_group(), ThreadPoolExecutor(1)
        state.first.restore(herald=(herald := Herald(state)))
        for step in state.steps(10):
            strike(state)
            if has("thread") and step == 8 + rank:
                pool.submit(dist.barrier, group)
            if work:
                work.wait()
            learn(model, torch.randn(6, 8) + (pending := torch.as_tensor(state.pending)).view(8, -1).mean(1))
            pending.normal_()
            if rank == 1 and step == 6 and (has("sum") or has("message")):
                herald.await_commit(7)
            time.sleep(0.05 * rank)
            if has("message"):
                work = dist.isend(pending, 0) if rank else dist.irecv(pending, 1)
            else:
                work = dist.all_reduce(pending, async_op=has("sum"))
        if work:
            work.wait()
        pool.shutdown()

    run(train, pending=torch.zeros(1 << 22) if has("large") else torch.zeros(8).numpy().copy())


def keeping() -> None:
    """The wrapper outlives the call of `train` that has made it."""
    kept: nn.Module = model
    if has("itself") or has("nested"):
        model.append(nn.BatchNorm1d(8))
    graph = model(data) if has("graph") else None

    def train(state: State) -> bool:
        nonlocal kept
        if kept is model or not has("once"):
            kept = DistributedDataParallel(kept if has("itself") else nn.Sequential(kept) if has("nested") else model)
        for _ in state.steps(10):
            strike(state)
            learn(kept, torch.randn(6, 8))
        return graph is None

    run(train, {"wait_for_replacements": 0} if has("shrink") else None)


def patching() -> None:
    def add_noise() -> None:
        forward, step = model[0].forward, optimizer.step
        model[0].forward = lambda inputs: forward(inputs) + 0.1 * torch.randn(8)
        optimizer.step = lambda: (step(), model[0].bias.data.mul_(0.9))

    def train(state: State) -> None:
        if has("in_train"):
            add_noise()
        ddp = DistributedDataParallel(model)
        for _ in state.steps(30):
            strike(state)
            learn(ddp, torch.randn(6, 8))

    if not has("in_train"):
        add_noise()
    run(train)


def tuning() -> None:
    """The model gets a new head, and `train` makes the optimizer. In the control, `State` lacks the model too."""

    def train(state: State) -> Any:
        if not has("in_round") and not (has("first_call") and state.first.step):
            model[2] = nn.Linear(8, 8)
        head, learner = model[2], torch.optim.Adam(model.parameters(), 0.01)
        state.restore(learner=learner, **{} if trial.words[1:] else {"model": model})
        ddp = DistributedDataParallel(model)
        for step in state.steps(30):
            if has("in_round") and step == 4:
                model[2].weight, model[2].bias = nn.Linear(8, 8).parameters()
                learner.add_param_group({"params": model[2].parameters()})
                ddp = DistributedDataParallel(model)
            strike(state)
            learn(ddp, torch.randn(6, 8), learner)
        return has("in_round") or head is model[2], [each.sum().item() for each in model.parameters()]

    trial.run(train, **{"model": model} if trial.words[1:] else {})


class Average:
    def __init__(self) -> None:
        self.shadow = [each.detach().clone() for each in model.parameters()]

    def state_dict(self) -> dict[str, Any]:
        return {"shadow": self.shadow}

    def load_state_dict(self, saved: dict[str, Any]) -> None:
        if has("in_place"):
            for own, each in zip(self.shadow, saved["shadow"]):
                own.copy_(each)
        else:
            self.shadow = copy.deepcopy(saved["shadow"])


def averaging() -> None:
    def train(state: State) -> float:
        ddp, named = DistributedDataParallel(model), list(state.first.average.shadow) if has("named") else []
        if has("changed"):
            state.first.average.shadow[0].zero_()
        for _ in state.steps(30):
            strike(state)
            learn(ddp, torch.randn(6, 8))
            for shadow, parameter in zip(named if has("named") else state.average.shadow, model.parameters()):
                shadow.lerp_(parameter.data, 0.1)
        return sum(each.sum().item() for each in state.average.shadow)

    run(train, average=Average())


def appending() -> None:
    def train(state: State) -> list[int]:
        ddp = DistributedDataParallel(model)
        state.first.runs.append(history := [])
        for step in state.steps(30):
            strike(state)
            learn(ddp, torch.randn(6, 8))
            (history if has("named") else state.runs[-1]).append(step)
        return list(map(len, state.runs))

    run(train, runs=[])


def splitting() -> None:
    def train(state: State) -> None:
        torch.manual_seed(0)
        if (state if has("unsaid") else state.saved if has("saved") else state.first).step == 0 or not has(
            "first_call"
        ):
            model(next(iter(torch.utils.data.DataLoader(data, 4))))
        training, _ = torch.utils.data.random_split(data, [32, 8])
        ddp = DistributedDataParallel(model)
        for batch in state.batches(training, 4, epochs=3):
            strike(state)
            learn(ddp, batch.data)

    run(train)


def sharding() -> None:
    from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module

    def train(state: State) -> float:
        torch.manual_seed(0)
        sharded = nn.Sequential(nn.Linear(8, 12), nn.Linear(12, 1 if has("thin") else 8))
        mesh = dist.device_mesh.init_device_mesh("cpu", (2,))
        parallelize_module(sharded, mesh, {"0": ColwiseParallel(), "1": RowwiseParallel()})
        state.restore(sharded=sharded, learner=(learner := torch.optim.Adam(sharded.parameters())))
        for _ in state.steps(10):
            strike(state)
            loss = learn(sharded, torch.randn(6, 8), learner)
        return loss

    run(train)


def configuring() -> None:
    progress = {"size": 4}
    model.config = progress if has("shared") else None

    def train(state: State) -> None:
        ddp, size = DistributedDataParallel(model), (progress if has("alias") else state.saved.progress)["size"]
        for step in state.steps(16):
            strike(state)
            if step == 3:
                size = progress["size"] = 8
            assert progress["size"] == size and (model.config is progress or not has("shared"))
            learn(ddp, torch.randn(size, 8))

    run(train, progress=progress)


def gan() -> None:
    critic = nn.Linear(8, 8)

    def train(state: State) -> None:
        ddp, judge = DistributedDataParallel(model), DistributedDataParallel(critic)
        for _ in state.steps(16):
            strike(state)
            critic.requires_grad_(True)
            learn(judge, model(torch.randn(6, 8)).detach(), state.for_critic)
            critic.requires_grad_(False)
            learn(lambda inputs: critic(ddp(inputs)), torch.randn(6, 8))

    run(train, critic=critic, for_critic=torch.optim.Adam(critic.parameters()))


def constants() -> None:
    def read() -> tuple[float, nn.Module]:
        return optimizer.param_groups[0]["lr"], copy.deepcopy(model).requires_grad_(False)

    early = read()

    def train(state: State) -> None:
        rate = (read() if has("rate") else early)[0]
        reference = (read() if has("reference") else early)[1]
        ddp = DistributedDataParallel(model)
        for step in state.steps(16):
            strike(state)
            optimizer.param_groups[0]["lr"] = rate * (1 - step / 16)
            learn(lambda inputs: ddp(inputs) - reference(inputs), torch.randn(6, 8))

    run(train)


def ordering() -> None:
    def train(state: State) -> str:
        ddp = DistributedDataParallel(model)
        order = True if has("growing") else lambda _: state.losses.argsort(descending=True).tolist()
        for batch in state.batches(state.first.pool, 4, epochs=3, shuffle=order):
            strike(state)
            found = torch.zeros(40).index_fill_(0, batch.data % 40, learn(ddp, data[batch.data % 40]))
            dist.all_reduce(found)
            state.newest = torch.where(found > 0, found / (1 + batch.epoch), state.newest)
            if has("hardest") or batch.ends_epoch:
                state.losses = state.newest.clone()
            if has("growing"):
                state.pool.append(len(state.pool))
            if batch.epoch == 1:
                state.used += batch.data.tolist()
        shares: list[list[int]] = [[], []]
        dist.all_gather_object(shares, state.used)
        used = shares[0] + shares[1]
        return f"({len(used) - len(set(used))} samples twice in epoch 1)"

    run(train, losses=torch.full((40,), 9.0), newest=torch.full((40,), 9.0), pool=list(range(40)), used=[])


def augmenting() -> None:
    def train(state: State) -> None:
        class Noisy:
            def __len__(self) -> int:
                return 40

            def __getitem__(self, index: int) -> Tensor:
                return data[index] + 0.05 * state.step * torch.randn(8)

        ddp = DistributedDataParallel(model)
        for batch in state.batches(Noisy(), 4, epochs=3, num_workers=int(has("workers"))):
            strike(state)
            learn(ddp, batch.data)

    run(train)


def copying() -> None:
    """The loop copies a value of the state to where the data set reads it. The control has no workers."""

    def train(state: State) -> None:
        class Scaled:
            scale: Any = 1.0

            def __len__(self) -> int:
                return 40

            def __getitem__(self, index: int) -> Tensor:
                return data[index] * self.scale * settings.scale * (asked.scale if asked else scale)

        def publish(factor: Tensor) -> None:
            nonlocal scale
            if has("closure"):
                scale = factor
            elif not asked:
                (settings if has("settings") else dataset).scale = factor.item()

        dataset, settings, scale = Scaled(), types.SimpleNamespace(scale=1.0), 1.0
        ddp, subset = DistributedDataParallel(model), torch.utils.data.Subset(dataset, range(40))
        asked = state if has("property") else None
        publish(state.saved.factor)
        for batch in state.batches(subset, 4, epochs=3, num_workers=len(trial.words) - 1):
            strike(state)
            learn(ddp, batch.data)
            state.factor = state.factor * 0.9
            publish(state.factor)

    State.scale = property(lambda state: state.factor)
    run(train, factor=torch.ones(()))


def labelling() -> None:
    def train(state: State) -> None:
        ddp = DistributedDataParallel(model)
        for step in state.steps(10):
            strike(state)
            chosen = random.sample((list if has("unsorted") else sorted)(state.unlabelled), 24 if step < 7 else 4)
            for each in chosen:
                state.unlabelled.remove(each)
            learn(ddp, data[torch.tensor(chosen) % 40])

    run(train, unlabelled=set(range(200)))


class Normalizer:
    mean, count = 0.0, 0

    def __call__(self, inputs: Tensor) -> Tensor:
        self.count += 1
        self.mean += (inputs.mean().item() - self.mean) / self.count
        return inputs - self.mean


def normalizing() -> None:
    normalizer = Normalizer()

    def train(state: State) -> None:
        ddp = DistributedDataParallel(model)
        for _ in state.steps(16):
            strike(state)
            learn(ddp, (normalizer if has("named") else state.normalizer)(torch.rand(6, 8)))

    run(train, {"allow_pickle": True}, normalizer=normalizer)


class Meters:
    def __init__(self) -> None:
        self.meters: dict[str, Normalizer] = collections.defaultdict(Normalizer)

    def __getattr__(self, name: str) -> Normalizer:
        if name not in self.meters:
            raise AttributeError(name)
        return self.meters[name]


def shrinking() -> None:
    def table_of(kept: Any) -> Any:
        return kept.meters if has("meters") else kept

    def train(state: State) -> int:
        for _ in state.steps(16):
            trial.meet_failure(state.step == 7)
            table_of(state.kept)["loss"](data)
        return sum(table_of(each["kept"])["loss"].count for each in (vars(state), *state.lost_ranks))

    table = collections.defaultdict(lambda: Normalizer()) if has("factory") else {"loss": Normalizer()}
    run(train, {"allow_pickle": True, "wait_for_replacements": 0}, kept=Meters() if has("meters") else table)


def validating() -> None:
    def validate(state: State) -> None:
        strike(state)
        dist.all_reduce(model(data).sum())

    def train(state: State) -> str:
        ddp = DistributedDataParallel(model)
        for _ in state.steps(16):
            learn(ddp, torch.randn(6, 8))
            dist.barrier()
            if has("switch"):
                torch.set_grad_enabled(False)
                validate(state)
                torch.set_grad_enabled(True)
            else:
                with torch.no_grad():
                    validate(state)
        return f"after {os.environ['SENNIT_JOB_RESTARTS']} restarts of the survivor" if rank == 0 else ""

    run(train)


globals()[trial.words[0]]()
