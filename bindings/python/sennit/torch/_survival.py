"""A training loop that outlives its ranks.

Every rank of a data-parallel job holds the whole state. A failure leaves each survivor at the end of some step, since
the optimizer runs only once the gradients have all arrived. So the one that has come furthest gives its state to all the
others, and nothing needs to be saved beforehand. Even those at the same step take it: between two steps a loop may do
more, such as end an epoch, and the failure may have stopped each rank at a different point of that.
"""

from __future__ import annotations

import gc
import io
import pickle
from datetime import timedelta
from itertools import chain, repeat
from typing import Any, Callable, TypeVar

import numpy as np
import torch
import torch.distributed as dist

from ..errors import Error, PeerFailed
from ..job import Job, join
from . import _joining

T = TypeVar("T")
_NO_STEP = -1


class State:
    """What a training loop needs in order to go on, as attributes. After a failure every rank gets the furthest rank's.

    An attribute with `load_state_dict`, such as a model or an optimizer, is restored in place. So is a parameter, and so
    are all of these inside lists, tuples and dictionaries. Anything else is pickled, and is refused if it holds a model,
    an optimizer or a parameter. Every rank, also a replacement, must start with those that the others have.
    Add one to `step` straight after the optimizer's step, with no communication between the two.
    """

    def __init__(self, step: int = 0, **attributes: Any):
        self.step = step
        vars(self).update(attributes)

    def __getattr__(self, name: str) -> Any:  # Only so that type checkers accept any attribute.
        raise AttributeError(name)

    def _check(self) -> None:
        for name, value in vars(self).items():
            _Inspector(name).inspect(value)

    def _save(self) -> np.ndarray:
        self._check()
        values = {name: (True, value.state_dict()) if _in_place(value) else (False, value) for name, value in vars(self).items()}
        switches = {name: _switches_of(value) for name, value in vars(self).items()}
        torch.save((values, switches), stream := io.BytesIO())
        return np.frombuffer(stream.getbuffer(), np.uint8)

    def _load(self, saved: np.ndarray) -> None:
        values, switches = torch.load(io.BytesIO(saved.data), weights_only=False)
        for name in vars(self).keys() - values.keys():
            delattr(self, name)
        for name, (is_state_dict, value) in values.items():
            own: Any = vars(self).get(name)
            if not is_state_dict:
                setattr(self, name, _restored(own, value))
            elif _in_place(own):
                own.load_state_dict(value)
                _set_switches(own, switches[name])
            else:
                raise TypeError(f"this rank's state has no `{name}` to restore in place: make it before calling `survive`")


class _Inspector(pickle.Pickler):
    """Refuses an attribute whose pickled copy would bring copies of what is trained, in place of this rank's own."""

    def __init__(self, name: str):
        super().__init__(io.BytesIO())
        self._name = name

    def inspect(self, value: object) -> None:
        if _in_place(value) or _is_parameter(value):
            return
        if isinstance(value, dict):
            self.dump(list(value))
            value = list(value.values())
        if isinstance(value, (list, tuple)) and type(value) in (list, tuple):
            for each in value:
                self.inspect(each)
        else:
            self.dump(value)

    def persistent_id(self, value: object) -> str | None:
        if isinstance(value, (torch.nn.Module, torch.optim.Optimizer)) or _is_parameter(value):
            raise TypeError(f"the state's `{self._name}` holds a {type(value).__name__} where it cannot be restored in place: "
                            "make that an attribute of the state, or give its holder `state_dict` and `load_state_dict`")
        return "tensor" if isinstance(value, torch.Tensor) else None  # Its bytes are of no interest.


def _in_place(value: object) -> bool:
    return hasattr(value, "load_state_dict")


def _is_parameter(value: object) -> bool:
    return isinstance(value, torch.nn.Parameter) or (isinstance(value, torch.Tensor) and value.requires_grad and value.is_leaf)


def _switches_of(value: object) -> dict[str, bool]:
    """What a model's `state_dict` leaves out: which of its modules are in training mode, and which parameters learn.
    A frozen TorchScript module has no mode."""
    if not isinstance(value, torch.nn.Module):
        return {}
    return {**{name: module.training for name, module in value.named_modules() if hasattr(module, "training")},
            **{name: parameter.requires_grad for name, parameter in value.named_parameters()}}


def _set_switches(value: object, switches: dict[str, bool]) -> None:
    if isinstance(value, torch.nn.Module):
        for name, module in value.named_modules():
            if name in switches:
                module.training = switches[name]
        for name, parameter in value.named_parameters():
            parameter.requires_grad = switches.get(name, parameter.requires_grad)  # A lazy one refuses `requires_grad_`.


def _restored(own: Any, given: Any) -> Any:
    """Returns `given`, but in this rank's own models and parameters. An optimizer would not train their copies."""
    if type(own) is not type(given):
        own = None
    if _in_place(own):
        own.load_state_dict(given.state_dict())
        _set_switches(own, _switches_of(given))
        return own
    if _is_parameter(own) and _is_parameter(given):
        if own.shape == given.shape:
            own.data.copy_(given.data)
        else:
            own.data = given.data
        return own.requires_grad_(given.requires_grad)
    if isinstance(given, torch.optim.Optimizer):
        raise TypeError("this rank's state lacks an optimizer that the others have: make it before calling `survive`")
    if isinstance(given, dict):
        for key, value in given.items():
            given[key] = _restored(None if own is None else own.get(key), value)
    elif type(given) in (list, tuple):
        return type(given)(map(_restored, chain(own or (), repeat(None)), given))
    return given


def _drop_gradients(value: object) -> None:
    """The step that is repeated would add to what its interrupted `backward` has left."""
    if isinstance(value, (torch.nn.Module, torch.optim.Optimizer)):
        value.zero_grad(set_to_none=True)
    elif isinstance(value, torch.Tensor):
        value.grad = None
    elif isinstance(value, (list, tuple, dict)):
        for each in value.values() if isinstance(value, dict) else value:
            _drop_gradients(each)


class _NoStore(dist.Store):
    """A real store lives on one machine, and would die with it. Groups of Sennit's need none. torch only counts the
    ranks in it after making a group, and is told that all have come."""

    def __init__(self, job: Job):
        super().__init__()
        self._job = job

    def add(self, key: str, amount: int) -> int:
        return self._job.size

    def set(self, *_: Any) -> Any:
        raise RuntimeError('a job that survives failures has no store, so all of its groups must be "sennit" groups')

    get = wait = set  # type: ignore[assignment]


def _bring_up_to_date(job: Job, state: State, has_state: bool) -> None:
    steps = job.world.all_gather(np.int64(state.step if has_state else _NO_STEP))
    leader = int(steps.argmax())
    if steps[leader] == _NO_STEP:
        raise Error("every rank that held the training state has been lost")
    if job.size == 1:
        return
    saved = state._save() if job.rank == leader else np.empty(0, np.uint8)
    size = job.world.broadcast(saved.size, leader)
    saved = job.world.broadcast(saved if job.rank == leader else np.empty(size, np.uint8), leader)
    if job.rank != leader:
        state._load(saved)


def survive(train: Callable[[State], T], state: State, *, wait_for_replacements: float | None = None,
            timeout: timedelta = dist.default_pg_timeout) -> T:
    """Makes the default process group, and returns `train(state)` once every rank's call has returned.

    If a rank fails, this waits so many seconds for its replacement, by default for ever, and then goes on without it. It
    makes a new default group, gives every rank the latest state, and calls `train` again. So `train` must itself make
    whatever depends on the ranks: DistributedDataParallel, other groups and the sampler.
    Raises `sennit.WrittenOff` in a process that the job has gone on without.
    """
    if dist.is_initialized() or _joining.has_joined():
        raise RuntimeError("`survive` joins the job and makes the default group itself: call it once, in place of "
                           "`init_process_group`")
    state._check()
    joined = _joining.adopt(join(timeout.total_seconds(), survive=True), from_launcher=True)
    job, store = joined.job, _NoStore(joined.job)
    has_state = job.epoch == 0
    while True:
        try:
            _bring_up_to_date(job, state, has_state)
            has_state = True
            dist.init_process_group("sennit", store=store, rank=job.rank, world_size=job.size, timeout=timeout)
            result = train(state)
            job.finish()
            return result
        except Exception as error:
            # An error that has passed through a future or through autograd has lost its type.
            if not (isinstance(error, PeerFailed) or joined.has_lost_a_rank()):
                raise
        job.revoke()
        joined.close_groups()
        if dist.is_initialized():
            dist.destroy_process_group()
        gc.collect()  # The old DistributedDataParallel must take its hooks off the parameters.
        _drop_gradients(vars(state))
        job.recover(wait_for_replacements)
