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
from typing import Any, NamedTuple, NoReturn

import torch
from torch.nn.parallel import DistributedDataParallel

_RETIRED = """this DistributedDataParallel is from before a failure, and its process group is gone. `train` must make \
a new one in each of its calls"""


class Record(NamedTuple):
    """What a commit holds of one wrapper."""

    parameters: tuple[torch.Tensor, ...]  # The first tells which model it wraps.
    buffers: tuple[torch.Tensor, ...]
    will_broadcast: bool  # Whether its next `forward` broadcasts the buffers.
    unreduced: tuple[int, ...]  # The numbers of the parameters that have had a gradient since the last reduction.
    apart: tuple[int, ...]  # Those whose gradients lie outside the buckets, and so are averaged with other last bits.
    # Older records lack the rest.
    reduced: tuple[int, ...] | None = None  # Those that learned when it was made.
    options: dict[str, Any] | None = None  # The numbers and flags that it was made with, if a round has chosen them.
    switches: dict[str, bool] | None = None  # Its attributes that programs set.


class _Making(NamedTuple):
    learners: list[torch.Tensor]  # The parameters that the wrapper reduces.
    options: dict[str, Any]
    construct: Callable[[Any, dict[str, Any]], None]  # Sets it up again, with these options.
    hooks: list[tuple[Any, Any]]  # For communication, each after its state.
    layout: list[Any]  # That of the learners when it was made.

    def hook_names(self) -> list[str]:
        return [hook.__qualname__ for _, hook in self.hooks]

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
        # Those from before the loop, by the model.
        self._firsts: weakref.WeakKeyDictionary[Any, tuple[list[str], Any]] = weakref.WeakKeyDictionary()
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
            module = _without_retired(module)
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
            options = {name: each for name, each in keywords.items() if type(each) in (bool, int, float)}
            others = {name: each for name, each in keywords.items() if name not in options}
            self._makings[wrapper] = _Making(
                learners,
                options,
                lambda new, options: construct(new, module, *arguments, **others | options),
                [],
                _layout_of(learners),
            )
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
            self._makings[wrapper].hooks.append((state, hook))
            # The buckets get their final layout now, from the order of the parameters and not that of a `backward`.
            if not wrapper.reducer._rebuild_buckets():
                wrapper.reducer._push_all_rebuilt_params()

        with replaced(DistributedDataParallel, "__init__", construct):
            with replaced(DistributedDataParallel, "register_comm_hook", register_hook):
                yield

    def retire(self) -> None:
        """Follows a failure. A wrapper that the program has kept would go on, but reduce no gradient."""
        for wrapper in list(self._makings):
            vars(wrapper).update(forward=_refuse_retired, reducer=None, logger=None)

    def records(self) -> tuple[Record, ...]:
        records = list(self._awaited.values())
        for key, each in self._latest.items():
            making = self._makings[each]
            hooks, options = self._firsts.get(each.module, (making.hook_names(), None))
            if hooks != making.hook_names():
                raise TypeError(
                    "a communication hook cannot be committed: a round of the loop has registered or dropped it. "
                    "Register it before the loop, and let it ask `State` whether to act"
                )
            record = _record_of(each, self._unreduced[key], making)
            records.append(record._replace(options=None) if options == making.options else record)
        return tuple(records)

    def offer_buckets(self) -> None:
        """The gradients that are loaded next go there."""
        for parameter, place in self._places:
            if parameter.grad is None and (place.shape, place.dtype) == (parameter.shape, parameter.dtype):
                parameter.grad = place
        self._places, self.awaits_commit = [], False

    def begin_loop(self) -> None:
        for each in self._latest.values():
            self._firsts[each.module] = self._makings[each].hook_names(), self._makings[each].options

    def _wrap_as(self, wrapper: Any, record: Record) -> None:
        """Sets it up again if the loop had given its place to one with other parameters or options."""
        making = self._makings[wrapper]
        reduced, options = making.reduced_of(wrapper), making.options
        wanted = (
            reduced if record.reduced is None else record.reduced,
            options if record.options is None else record.options,
        )
        if wanted == (reduced, options) and making.layout == _layout_of(making.learners):
            return
        kept = [(each, each.requires_grad, each.detach().clone()) for each in record.parameters + record.buffers]
        for number, parameter in enumerate(record.parameters):
            parameter.requires_grad = number in wanted[0]
        wrapper.reducer = wrapper.logger = None
        making.construct(wrapper, wanted[1])
        for state, hook in making.hooks:
            wrapper.register_comm_hook(state, hook)
        for tensor, learns, values in kept:
            tensor.requires_grad_(learns).data.copy_(values)

    def resume(self, records: tuple[Record, ...]) -> None:
        for key, wrapper in list(self._latest.items()):  # The commit may have given its model other parameters.
            del self._latest[key]
            self._latest[new := id(next(wrapper.parameters()))] = wrapper
            self._unreduced[new] = self._unreduced.pop(key)
        for key, record in {id(each.parameters[0]): Record(*each) for each in records}.items():
            if key in self._latest:
                self._wrap_as(self._latest[key], record)
            self._awaited[key] = record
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
            vars(wrapper).update(record.switches or {}, require_forward_param_sync=record.will_broadcast)
            for number, parameter in enumerate(wrapper.parameters()):
                if number in record.apart and parameter.grad is not None and parameter.grad._is_view():
                    parameter.grad = parameter.grad.clone()
                if number in record.unreduced and parameter.requires_grad:
                    gradient, parameter.grad = parameter.grad, None
                    parameter.backward(torch.zeros_like(parameter))  # Only this makes the reducer count it as used.
                    parameter.grad = gradient


def _refuse_retired(*_: Any, **__: Any) -> NoReturn:
    raise RuntimeError(_RETIRED)


def _without_retired(module: Any) -> Any:
    """With `model = DistributedDataParallel(model)`, a survivor wraps its old wrapper, which a replacement lacks."""
    retired = [each for each in module.modules() if vars(each).get("forward") is _refuse_retired]
    for each in retired:
        if each is not module:
            each.forward = each.module.__call__
    return module.module if module in retired else module


def _layout_of(parameters: list[torch.Tensor]) -> list[Any]:
    return [(each.dtype, each.shape) for each in parameters]


def _record_of(wrapper: Any, unreduced: set[int], making: _Making) -> Record:
    parameters = tuple(wrapper.parameters())
    may_be_views = enumerate(parameters if wrapper.gradient_as_bucket_view else ())
    apart = tuple(number for number, each in may_be_views if each.grad is not None and not each.grad._is_view())
    will_broadcast, reduced = wrapper.require_forward_param_sync, making.reduced_of(wrapper)
    switches = {name: getattr(wrapper, name) for name in ("training", "require_backward_grad_sync")}
    buffers = tuple(wrapper.buffers())
    return Record(parameters, buffers, will_broadcast, tuple(unreduced), apart, reduced, making.options, switches)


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
