"""Lets a new DistributedDataParallel go on where the one before a failure was at the last commit.

Left to itself, it would give every rank the parameters and buffers of rank 0. It would also forget which parameters
have gathered gradients under `no_sync`, and so leave those gradients unreduced. It would show a
communication hook other buckets in its first step than in later ones. And it might reduce other parameters, since it
takes those that learn when it is made.
"""

from __future__ import annotations

import contextlib
import functools
import weakref
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple

import torch
from torch.nn.parallel import DistributedDataParallel


class Record(NamedTuple):
    """What a commit holds of one wrapper."""

    parameters: tuple[torch.Tensor, ...]  # The first tells which model it wraps.
    buffers: tuple[torch.Tensor, ...]
    will_broadcast: bool  # Whether its next `forward` broadcasts the buffers.
    unreduced: tuple[int, ...]  # The numbers of the parameters that have had a gradient since the last reduction.
    apart: tuple[int, ...]  # Those whose gradients lie outside the buckets, and so are averaged with other last bits.
    reduced: tuple[int, ...]  # Those that learned when it was made. Records before format 4 end without this.


class _Making(NamedTuple):
    learners: list[torch.Tensor]  # The parameters that the wrapper reduces.
    calls: list[Callable[[Any], None]]  # Those that have set it up.

    def reduced_of(self, wrapper: Any) -> tuple[int, ...]:
        learners = set(map(id, self.learners))
        return tuple(number for number, each in enumerate(wrapper.parameters()) if id(each) in learners)


@contextlib.contextmanager
def replaced(owner: object, name: str, method: Any) -> Iterator[None]:
    original = getattr(owner, name)
    setattr(owner, name, method)
    try:
        yield
    finally:
        setattr(owner, name, original)


class Wrappers:
    """Serves one call of `train`. Its tables of wrappers go by the `id` of the model's first parameter."""

    def __init__(self) -> None:
        self._latest: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()
        self._unreduced: dict[int, set[int]] = {}  # As in `Record`, for each of the latest wrappers.
        self._makings: weakref.WeakKeyDictionary[Any, _Making] = weakref.WeakKeyDictionary()  # By the wrapper.
        self.awaits_commit = False  # Whether the loop is yet to go back to one.
        self._places: list[tuple[Any, Any]] = []  # Until then, parameters with their views of the buckets.
        self._awaited: dict[int, Record] = {}  # The committed wrappers that this call has yet to make again.
        self._committed: dict[int, torch.Tensor] = {}  # Copies of their tensors, by the tensor's `id`.
        self.reducers: weakref.WeakSet[Any] = weakref.WeakSet()  # A loss can keep one alive without its wrapper.

    @contextlib.contextmanager
    def watching(self) -> Iterator[None]:
        original, register = DistributedDataParallel.__init__, vars(DistributedDataParallel)["register_comm_hook"]

        @functools.wraps(original)
        def construct(wrapper: Any, module: torch.nn.Module, *arguments: Any, **keywords: Any) -> None:
            kept, parameters = self._take_unchanged(module.buffers()), self._take_unchanged(module.parameters())
            # Only a gradient that is there now is moved into its bucket.
            is_due = self.awaits_commit and keywords.get("gradient_as_bucket_view")
            bare = [each for each in module.parameters() if is_due and each.requires_grad and each.grad is None]
            for each in bare:
                each.grad = torch.zeros_like(each)
            original(wrapper, module, *arguments, **keywords)
            self._places += ((each, each.grad) for each in bare)
            for each in bare:
                each.grad = None
            self.reducers.add(wrapper.reducer)
            learners = [each for each in wrapper.parameters() if each.requires_grad]
            self._makings[wrapper] = _Making(learners, [lambda new: construct(new, module, *arguments, **keywords)])
            key = id(next(module.parameters()))
            if key in self._awaited:
                # If `train` has just changed one rank's parameters, it counts on the broadcast.
                changed = torch.tensor([sum(not each.is_sparse for each in module.parameters()) - len(parameters)])
                torch.distributed.all_reduce(changed, group=wrapper.process_group)
                kept += [] if changed.item() else parameters
            for tensor, values in kept:
                if not torch.equal(tensor, values):
                    tensor.data.copy_(values)
            self._latest[key], self._unreduced[key] = wrapper, _track_unreduced(wrapper)
            self._update_awaited()

        def register_hook(wrapper: Any, state: Any, hook: Any) -> None:
            register(wrapper, state, hook)
            self._makings[wrapper].calls.append(lambda new: register_hook(new, state, hook))
            # The buckets get their final layout now, from the order of the parameters and not that of a `backward`.
            if not wrapper.reducer._rebuild_buckets():
                wrapper.reducer._push_all_rebuilt_params()

        with replaced(DistributedDataParallel, "__init__", construct):
            with replaced(DistributedDataParallel, "register_comm_hook", register_hook):
                yield

    def records(self) -> tuple[Record, ...]:
        latest = (_record_of(each, self._unreduced[key], self._makings[each]) for key, each in self._latest.items())
        return *self._awaited.values(), *latest

    def offer_buckets(self) -> None:
        """The gradients that are loaded next go there."""
        for parameter, place in self._places:
            if parameter.grad is None and (place.shape, place.dtype) == (parameter.shape, parameter.dtype):
                parameter.grad = place
        self._places, self.awaits_commit = [], False

    def wrap_as(self, records: tuple[Record, ...]) -> bool:
        """Sets up again each wrapper whose place the loop had given to one that reduces other parameters. Returns
        whether there was one, whose model must then be restored again."""
        has_wrapped = False
        for record in records:
            wrapper = self._latest.get(id(record.parameters[0]))
            if wrapper is None or len(record) < len(Record._fields):
                continue
            if (making := self._makings[wrapper]).reduced_of(wrapper) != record.reduced:
                for number, parameter in enumerate(record.parameters):
                    parameter.requires_grad = number in record.reduced
                wrapper.reducer = wrapper.logger = None
                for call in making.calls:
                    call(wrapper)
                has_wrapped = True
        return has_wrapped

    def resume(self, records: tuple[Record, ...]) -> None:
        for record in records:
            self._awaited[id(record.parameters[0])] = record
            self._committed.update(
                (id(each), each.detach().clone()) for each in record.parameters + record.buffers if not each.is_sparse
            )
        self._update_awaited()

    def _take_unchanged(self, tensors: Iterable[torch.Tensor]) -> list[tuple[torch.Tensor, torch.Tensor]]:
        """Those that still hold what was committed, each with a copy of that."""
        pairs = [(each, self._committed.pop(id(each), None)) for each in tensors]
        return [(each, values) for each, values in pairs if values is not None and torch.equal(each, values)]

    def _update_awaited(self) -> None:
        for key, wrapper in self._latest.items():
            if (record := self._awaited.pop(key, None)) is None:
                continue
            for tensor in record.parameters + record.buffers:
                self._committed.pop(id(tensor), None)
            wrapper.require_forward_param_sync = record.will_broadcast
            for number, parameter in enumerate(wrapper.parameters()):
                if number in record.apart and parameter.grad is not None and parameter.grad._is_view():
                    parameter.grad = parameter.grad.clone()
                if number in record.unreduced and parameter.requires_grad:
                    gradient, parameter.grad = parameter.grad, None
                    parameter.backward(torch.zeros_like(parameter))  # Only this makes the reducer count it as used.
                    parameter.grad = gradient


def _record_of(wrapper: Any, unreduced: set[int], making: _Making) -> Record:
    parameters = tuple(wrapper.parameters())
    may_be_views = enumerate(parameters if wrapper.gradient_as_bucket_view else ())
    apart = tuple(number for number, each in may_be_views if each.grad is not None and not each.grad._is_view())
    will_broadcast, reduced = wrapper.require_forward_param_sync, making.reduced_of(wrapper)
    return Record(parameters, tuple(wrapper.buffers()), will_broadcast, tuple(unreduced), apart, reduced)


def _track_unreduced(wrapper: Any) -> set[int]:
    """The reducer knows this too, but does not tell. It matters only with `find_unused_parameters`."""
    unreduced: set[int] = set()
    weak = weakref.proxy(wrapper)

    def note(number: int, _: torch.Tensor) -> None:
        if weak.require_forward_param_sync:  # So this `backward` reduces.
            unreduced.clear()
        else:
            unreduced.add(number)

    for number, parameter in enumerate(wrapper.parameters()):
        if wrapper.find_unused_parameters and not wrapper.static_graph and parameter.requires_grad:
            weakref.finalize(wrapper, parameter.register_hook(functools.partial(note, number)).remove)
    return unreduced


class Accumulators:
    """The nodes of autograd that add up the parameters' gradients. An old DistributedDataParallel has hooks on them for
    as long as anything keeps it alive, as a loss does. The program may have its own on those that it keeps."""

    def __init__(self, tensors: Iterable[torch.Tensor]):
        self._leaves = [each for each in tensors if each.is_leaf]
        self._kept = {id(each) for each in self._leaves if _has_kept_accumulator(each)}

    def drop_hooks_of_train(self, reducers: Iterable[Any]) -> None:
        for reducer in reducers if self._kept else ():
            if not hasattr(reducer, "_remove_autograd_hooks"):
                raise RuntimeError(
                    "after a failure this PyTorch cannot detach the old DistributedDataParallel, since the program "
                    "keeps it or one of its losses, and also a graph from before `survive`. Keep only detached losses"
                )
            reducer._remove_autograd_hooks()
        for each in self._leaves:
            if id(each) in self._kept:
                each.grad = None
            elif each.requires_grad or type(each) is torch.nn.Parameter:
                _renew_accumulator(each)


def _has_kept_accumulator(tensor: Any) -> bool:
    """A node that nothing keeps is made anew for each graph, and so loses a mark."""
    if not tensor.requires_grad or tensor.is_sparse:
        return False
    with torch.enable_grad():
        tensor.expand_as(tensor).grad_fn.next_functions[0][0].metadata[__name__] = True
        return bool(tensor.expand_as(tensor).grad_fn.next_functions[0][0].metadata.pop(__name__, False))


def _renew_accumulator(parameter: torch.Tensor) -> None:
    """torch makes a new one when the dtype changes."""
    data, parameter.grad = parameter.data, None
    if not data.is_sparse and (data.is_floating_point() or data.is_complex()):
        parameter.data = torch.empty(0, dtype=torch.float32 if data.dtype is torch.float64 else torch.float64)
        parameter.data = data
