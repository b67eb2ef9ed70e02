"""The kinds of object that a training state holds, and how each is read and put back in place."""

from __future__ import annotations

import collections
import contextlib
import copy
import copyreg
import dataclasses
import hashlib
import inspect
import io
import pickle
import random
import sys
import types
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
import torch

from .. import _values
from .._hash_tables import check_for_dict, lasting_order
from ._state import State

Parts = Iterable[tuple[Any, Any]]  # Each with its name or number.

_NAMED = (torch.dtype, torch.layout, torch.memory_format, torch.qscheme)
LEAVES = frozenset({type(None), bool, int, float, str, bytes, torch.device, torch.Size, *_NAMED})
SCHEDULER: Any = getattr(torch.optim.lr_scheduler, "LRScheduler", torch.optim.lr_scheduler._LRScheduler)
OWNERS = torch.nn.Module, torch.optim.Optimizer  # Of parameters, hooks and methods.
SCALER: Any = getattr(torch.amp, "GradScaler", torch.cuda.amp.GradScaler)
_HOOK_ATTRIBUTES = {name for name in vars(torch.nn.Module()) if "hook" in name} | {
    f"_optimizer_{call}_{when}_hooks" for call in ("step", "state_dict", "load_state_dict") for when in ("pre", "post")
}
_HOOK_TABLES = *sorted(_HOOK_ATTRIBUTES), "_post_accumulate_grad_hooks"


def to_plain(value: Any) -> tuple[str, Any] | None:
    if isinstance(value, torch.Size):
        return "size", list(value)
    if isinstance(value, torch.device):
        return "device", str(value)
    return ("named", str(value).removeprefix("torch.")) if isinstance(value, _NAMED) else None


def from_plain(plain: Any) -> Any:
    match plain:
        case ("size", list(shape)):
            return torch.Size(shape)
        case ("device", str(name)):
            return torch.device(name)
        case ("named", str(name)):
            if isinstance(value := vars(torch).get(name), _NAMED):
                return value
    raise ValueError("it is of no known kind")


class Refusal(Exception):
    """Says why an object cannot be committed."""


class Kind:
    def read(self, value: Any) -> Any:
        """What the object holds now: its *contents*."""
        return value

    def parts(self, contents: Any) -> Parts:
        return ()

    def lent(self, contents: Any) -> Any:
        """What the object has handed out as its `state_dict`. It is given a copy back."""

    def saved(self, contents: Any) -> Any:
        """The contents as plain data around their parts. The calls below are given this."""
        return copy.copy(contents)

    def make(self, saved: Any) -> Any:
        """A new object to `put` them in, or `None` if only the program can make one."""

    def fits(self, own: Any, saved: Any) -> bool:
        return True

    def put(self, own: Any, saved: Any) -> None:
        pass

    def mark(self, value: Any, contents: Any) -> Any:
        """Stands for what `put` cannot restore, and which therefore must not change."""


def _numbered(values: Any) -> Parts:
    return () if LEAVES.issuperset(map(type, values)) else enumerate(values)  # A history may have millions of numbers.


def _fields_of(record: Any) -> dict[str, Any]:
    names = [field.name for field in dataclasses.fields(record)] if dataclasses.is_dataclass(record) else []
    return {name: getattr(record, name) for name in names if hasattr(record, name)} | getattr(record, "__dict__", {})


class Frozen(Kind):
    """A tuple, or a dataclass with a hash. It is always replaced by a copy."""

    def parts(self, contents: Any) -> Parts:
        return _numbered(contents) if isinstance(contents, tuple) else _fields_of(contents).items()


class Container(Kind):
    def make(self, saved: Any) -> Any:
        return saved

    def fits(self, own: Any, saved: Any) -> bool:
        return type(own) is type(saved)


class Collection(Container):
    def parts(self, contents: Any) -> Parts:
        return () if isinstance(contents, (set, bytearray)) else _numbered(contents)

    def saved(self, contents: Any) -> Any:
        """A set's order depends on its history. So it is refilled now as a restore would."""
        if not isinstance(contents, set):
            return copy.copy(contents)
        self.put(contents, members := lasting_order(contents))
        return members

    def make(self, saved: Any) -> Any:
        return set() if type(saved) is tuple else saved

    def fits(self, own: Any, saved: Any) -> bool:
        return type(own) is type(self.make(saved))

    def put(self, own: Any, saved: Any) -> None:
        if isinstance(own, (list, bytearray)):
            own[:] = saved
            return
        own.clear()
        if isinstance(own, set):
            own.add(0)
            own.pop()  # The next `pop` searches on from where this one has ended.
            own.clear()
        (own.update if isinstance(own, set) else own.extend)(saved)


class Table(Container):
    """It is saved as an empty one, its keys and its values, since an optimizer's keys are tensors."""

    def parts(self, contents: Any) -> Parts:
        return ((key if type(key) in LEAVES else (at,), each) for at, (key, each) in enumerate(contents.items()))

    def saved(self, contents: Any) -> Any:
        empty = type(contents)()
        if isinstance(contents, collections.defaultdict):
            factory = contents.default_factory
            empty = collections.defaultdict(factory) if factory in (list, dict, set, int, float) else None
        return empty, tuple(contents), tuple(contents.values())

    def make(self, saved: Any) -> Any:
        return saved[0]

    def fits(self, own: Any, saved: Any) -> bool:
        return saved[0] is None or type(own) is type(saved[0])

    def put(self, own: Any, saved: Any) -> None:
        check_for_dict(list(saved[1]))
        own.clear()
        for key, value in zip(*saved[1:]):
            own[key] = value


class Record(Container):
    def parts(self, contents: Any) -> Parts:
        return _fields_of(contents).items()

    def put(self, own: Any, saved: Any) -> None:
        getattr(own, "__dict__", {}).clear()
        for name, value in _fields_of(saved).items():
            object.__setattr__(own, name, value)


class Array(Container):
    """One that `has_own_layout` is saved as its elements, its strides and whether it is writable."""

    def parts(self, contents: Any) -> Parts:
        return enumerate(contents.flat) if contents.dtype == object else ()

    def has_own_layout(self, array: Any) -> bool:
        """Whether it would lose some of that as plain data. The strides decide on the order of a sum's additions."""
        return not (array.dtype.hasobject or (array.flags.forc and array.flags.writeable))

    def saved(self, contents: Any) -> Any:
        if not self.has_own_layout(contents):
            return copy.copy(contents)
        return copy.copy(contents), _narrowed_strides(contents), contents.flags.writeable

    def make(self, saved: Any) -> Any:
        if type(saved) is not tuple:
            return saved
        elements, strides, _ = saved
        if elements.dtype.hasobject:
            raise ValueError("another rank has sent an array that cannot exist")
        reaches = [max(length - 1, 0) * stride for length, stride in zip(elements.shape, strides)]
        memory = np.empty(sum(map(abs, reaches)) + elements.itemsize, np.uint8)
        array: Any = np.ndarray(elements.shape, elements.dtype, memory, -sum(min(at, 0) for at in reaches), strides)
        self.fill(array, saved)
        return array

    def fits(self, own: Any, saved: Any) -> bool:
        elements = self._elements_of(saved)
        return bool((own.dtype, own.shape) == (elements.dtype, elements.shape) and own.flags.writeable)

    def is_unchanged(self, own: Any, saved: Any) -> bool:
        """Whether a read-only array is as it was saved."""
        if type(saved) is not tuple or saved[2]:
            return False
        return bool((own.dtype, own.shape, own.tobytes()) == (saved[0].dtype, saved[0].shape, saved[0].tobytes()))

    def fill(self, own: Any, saved: Any) -> None:
        if own.flags.writeable:
            own[...] = self._elements_of(saved)

    def put(self, own: Any, saved: Any) -> None:
        self.fill(own, saved)
        if type(saved) is tuple and not saved[2]:
            own.flags.writeable = False

    def _elements_of(self, saved: Any) -> Any:
        return saved[0] if type(saved) is tuple else saved


def _narrowed_strides(array: Any) -> tuple[int, ...]:
    """Each gap keeps at most one element's width, so that a column does not come back as large as its table."""
    strides, size = list(array.strides), array.itemsize
    extent = old_end = new_end = size  # The bytes that the axes so far cover, and the strides that would continue them.
    for stride, axis in sorted((abs(each), at) for at, each in enumerate(strides) if each and array.shape[at] > 1):
        if stride < extent or not size:
            return tuple(array.strides)  # Its elements may overlap.
        narrowed = new_end + (0 if stride == old_end else (stride - old_end - 1) % size + 1)
        strides[axis], length = narrowed if strides[axis] > 0 else -narrowed, array.shape[axis]
        extent, old_end, new_end = extent + stride * (length - 1), stride * length, narrowed * length
    return tuple(strides)


class Generator(Kind):
    """Of random numbers."""

    def read(self, value: Any) -> Any:
        if isinstance(value, torch.Generator):
            return "torch", value.get_state().numpy()
        if isinstance(value, random.Random):
            version, words, gauss = value.getstate()
            return "python", (version, np.array(words, np.uint32), gauss)
        if isinstance(value, np.random.RandomState):
            return "legacy", value.get_state(legacy=False)
        seeds = value.bit_generator._seed_seq  # `spawn` counts its children there.
        return "numpy", value.bit_generator.state | {"seeds": getattr(seeds, "state", None)}

    def make(self, saved: Any) -> Any:
        family, state = saved
        if family in ("torch", "python"):
            return torch.Generator() if family == "torch" else random.Random()
        bits = vars(np.random).get(state["bit_generator"])
        if not (isinstance(bits, type) and issubclass(bits, np.random.BitGenerator)):
            return None
        return np.random.RandomState(bits()) if family == "legacy" else np.random.Generator(bits())

    def put(self, own: Any, saved: Any) -> None:
        family, state = saved
        if family == "python":
            own.setstate((state[0], tuple(state[1].tolist()), state[2]))
        elif family == "numpy":
            own.bit_generator.state = state
            if state.get("seeds"):
                np.random.SeedSequence.__init__(own.bit_generator._seed_seq, **state["seeds"])
        else:
            own.set_state(torch.from_numpy(state) if family == "torch" else state)


class Tensor(Kind):
    """Its contents are whether it is a parameter, whether it learns, its gradient and its attributes. Subclasses add
    more."""

    def read(self, value: Any) -> Any:
        learns, gradient = (value.requires_grad, value.grad) if value.is_leaf else (False, None)  # A graph is not kept.
        return isinstance(value, torch.nn.Parameter), learns, gradient, _attributes_of(value) or None

    def parts(self, contents: Any) -> Parts:
        return ("grad", contents[2]), *(contents[3] or {}).items(), *zip(("values", "indices"), contents[4:])

    def put(self, own: Any, saved: Any) -> None:
        learns, gradient, attributes = saved[1:4]
        _set_attributes(own, attributes or {})
        if is_tied(own):
            return
        if own.requires_grad != learns:
            own.requires_grad = learns
        if gradient is not None and own.grad is not None and own.grad._is_view() and own.grad.shape == gradient.shape:
            own.grad.data.copy_(gradient)  # It may lie in a bucket of DistributedDataParallel.
        else:
            own.grad = gradient


class Dense(Tensor):
    """Its elements are left to `_storages`."""

    def make(self, saved: Any) -> Any:
        return torch.nn.Parameter(torch.empty(0), requires_grad=False) if saved[0] else torch.empty(0)


class Composite(Tensor):
    """It consists of dense tensors, and so can be made only once those have their elements."""

    def build(self, saved: Any) -> torch.Tensor:
        raise NotImplementedError

    def make(self, saved: Any) -> Any:
        return torch.nn.Parameter(self.build(saved), requires_grad=False) if saved[0] else self.build(saved)


class Sparse(Composite):
    def read(self, value: Any) -> Any:
        return *super().read(value), value._values(), value._indices(), value.shape, value.is_coalesced()

    def build(self, saved: Any) -> torch.Tensor:
        values, indices, shape, is_coalesced = saved[4:]
        torch._validate_sparse_coo_tensor_args(indices, values, shape)
        return torch.sparse_coo_tensor(indices, values, shape)._coalesced_(is_coalesced)

    def put(self, own: Any, saved: Any) -> None:
        own.data = self.build(saved)
        super().put(own, saved)


class Sharded(Composite):
    """A `DTensor`. Its mesh has process groups, so a new one takes the mesh of one that the program has made."""

    def read(self, value: Any) -> Any:
        return *super().read(value), value._local_tensor, value.shape, value.stride()

    def build(self, saved: Any) -> Any:
        local, shape, stride, like = saved[4:]
        return type(like).from_local(local.detach(), like.device_mesh, like.placements, shape=shape, stride=stride)

    def put(self, own: Any, saved: Any) -> None:
        local, elements = own._local_tensor.data, saved[4].data
        local.copy_(elements.clone() if local.data_ptr() == elements.data_ptr() else elements)  # `build` makes a view.
        super().put(own, saved)


class Holder(Kind):
    """It has `load_state_dict`. The models among its attributes are parts too, since they hold more than that tells."""

    def read(self, value: Any) -> Any:
        members = {}
        for name, held in getattr(value, "__dict__", {}).items():
            is_table = type(held) is dict or (isinstance(value, torch.nn.Module) and isinstance(held, dict))
            places = held.items() if is_table else _numbered(held if type(held) in (list, tuple) else [held])
            for key, each in places:
                is_rule = isinstance(value, SCHEDULER) and isinstance(each, types.FunctionType)  # As of a LambdaLR.
                if is_rule or isinstance(each, (torch.nn.Module, torch.optim.Optimizer, torch.nn.Parameter, SCHEDULER)):
                    members[name if each is held else f"{name}.{key}"] = each
        return members, (value.state_dict(),)

    def parts(self, contents: Any) -> Parts:
        return list(contents[0].items())

    def lent(self, contents: Any) -> Any:
        return contents[1]

    def give_back(self, own: Any, saved: Any) -> None:
        """Follows the `put` of all objects."""
        own.load_state_dict(*saved[1])
        for each in own, *getattr(own, "__dict__", {}).values():
            if isinstance(each, SCALER) and each.is_enabled():
                each._per_optimizer_states.clear()  # How far the interrupted step had come.


class Attributes(Holder):
    """A module or an optimizer, of which a `state_dict` leaves too much out."""

    def read(self, value: Any) -> Any:
        if isinstance(value, _class("torch.distributed.fsdp", "FSDPModule")):
            _reshard(value)
        return _attributes_of(value), (value.get_extra_state(),) if _has_extra_state(value) else None

    def put(self, own: Any, saved: Any) -> None:
        _set_attributes(own, saved[0])

    def give_back(self, own: Any, saved: Any) -> None:
        if saved[1]:
            own.set_extra_state(*saved[1])

    def mark(self, value: Any, contents: Any) -> Any:
        """Pruning and the older normalizations of weights work by hooks."""
        hooks, pruning = (
            getattr(value, "_forward_pre_hooks", {}).values(),
            _class("torch.nn.utils.prune", "BasePruningMethod"),
        )
        masks = {each._tensor_name: type(each).apply_mask for each in hooks if isinstance(each, pruning)}
        others = (type(each) for each in hooks if not isinstance(each, pruning))
        return masks, parametrized_in(value), [each for each in others if each.__module__.startswith("torch.nn.utils")]


class Script(Holder):
    """A TorchScript module, whose attributes are in C++."""

    def read(self, value: Any) -> Any:
        listed = torch._C._jit_debug_module_iterators(value._c)["named_attributes"]  # type: ignore[attr-defined]
        own = {name: each for name, each in listed if not isinstance(kind_of(each), Opaque)}
        return own | dict(value.named_children()), None

    def put(self, own: Any, saved: Any) -> None:
        for name, value in saved[0].items():
            if not isinstance(value, torch.nn.Module):
                own._c.setattr(name, value)

    def give_back(self, own: Any, saved: Any) -> None:
        pass


class Fingerprint(pickle.Pickler):
    """Looks into an object of any class. Making a pickle is safe; only loading one is not."""

    def __init__(self, value: Any, only_closures: bool = False):
        super().__init__(stream := io.BytesIO())
        self._only_closures = only_closures
        self.parts: list[Any] = []  # The tensors, models and generators in it.
        self.is_picklable = True
        self.has_hidden_state = False  # Whether it has an iterator whose place cannot be seen.
        try:
            self.dump(value)
        except Exception as error:
            raise Refusal(f"it is not plain data, and cannot be looked into: {error}") from None
        self.digest = hashlib.sha256(stream.getbuffer()).digest()  # Of all but its parts and resources.

    def persistent_id(self, value: Any) -> Any:
        if isinstance(value, (type, types.FunctionType)):
            self.is_picklable &= "<" not in value.__qualname__
            line = value.__code__.co_firstlineno if isinstance(value, types.FunctionType) else 0
            kept = kept_by(value, self._only_closures)
            return f"{value.__module__} {value.__qualname__} {line}", [*map(self._enclosed, kept)]
        if (
            isinstance(value, torch.Tensor)
            or type(value) in GENERATOR_CLASSES
            or hasattr(type(value), "load_state_dict")
        ):
            self.parts.append(value)
            return "part"
        if _defies_pickle(value):
            self.is_picklable = False
            self.has_hidden_state |= not _is_resource(value)
            return type(value).__name__
        return None

    def _enclosed(self, value: Any) -> Any:
        """Stands for what a function keeps between calls. What can change in place is a part, and so is restored."""
        if isinstance(value, State):
            return None
        if kind_of(value) in (None, FROZEN):
            return value
        self.parts.append(value)
        return "part"


def kept_by(function: Any, only_closure: bool = False) -> list[Any]:
    """Its closure, defaults and attributes. Those of torch's own functions hold caches, as of compiled code."""
    if isinstance(function, type) or function.__globals__.get("__name__", "").startswith("torch."):
        return []
    kept = [*(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values(), *vars(function).values()]
    if only_closure:
        kept.clear()
    for cell in function.__closure__ or ():
        with contextlib.suppress(ValueError):  # It has no value yet.
            kept.append(cell.cell_contents)
    return kept


class Opaque(Kind):
    """Anything else, such as a function or a configuration. Each rank keeps its own, so only its parts may change."""

    def read(self, value: Any) -> Any:
        return Fingerprint(value)

    def parts(self, contents: Any) -> Parts:
        return enumerate(contents.parts)

    def saved(self, contents: Any) -> Any:
        return None

    def mark(self, value: Any, contents: Any) -> Any:
        return object() if contents.has_hidden_state else contents.digest


class Pickled(Container):
    """With `allow_pickle`, an object of any class. Its contents are the class's name and what `__reduce_ex__` gives."""

    def read(self, value: Any) -> Any:
        maker, arguments, state, items, pairs = (*value.__reduce_ex__(pickle.DEFAULT_PROTOCOL), None, None, None)[:5]
        return type(value).__qualname__, maker, arguments, copy.copy(state), tuple(items or ()), tuple(pairs or ())

    def parts(self, contents: Any) -> Parts:
        named = contents[3].items() if type(contents[3]) is dict else [("__getstate__()", contents[3])]
        return *named, *enumerate((contents[2], *contents[4:]))

    def make(self, saved: Any) -> Any:
        return saved[1](*saved[2])

    def fits(self, own: Any, saved: Any) -> bool:
        return bool(type(own).__qualname__ == saved[0])

    def put(self, own: Any, saved: Any) -> None:
        state, items, pairs = saved[3:]
        try:
            stale, *stale_items = self.read(own)[3:]
        except Exception:  # One that has just been made lacks what its `__getstate__` needs.
            stale, stale_items = None, []
        for name in _named_in(stale).keys() - _named_in(state).keys():
            with contextlib.suppress(AttributeError, TypeError):  # `__getstate__` may have made the name up.
                object.__delattr__(own, name)
        if any(stale_items):
            own.clear()
        for each in items:
            own.append(each)
        for key, each in pairs:
            own[key] = each
        if state is not None and hasattr(type(own), "__setstate__"):
            own.__setstate__(state)
        else:
            for name, each in _named_in(state).items():
                object.__setattr__(own, name, each)

    def mark(self, value: Any, contents: Any) -> Any:
        """The arguments of its constructor. One that is the same object at each reading answers for itself."""
        pairs = zip(contents[2], self.read(value)[2])
        return [
            id(one) if one is other and kind_of(one) not in (None, FROZEN) else Fingerprint(one).digest
            for one, other in pairs
        ]


def _named_in(state: Any) -> dict[str, Any]:
    """The attributes in an object's pickled state, which has a second table for `__slots__`."""
    tables = state if type(state) is tuple else [state]
    return {name: each for table in tables if type(table) is dict for name, each in table.items()}


def is_pickled_by_value(value: Any) -> bool:
    if isinstance(value, (type, types.FunctionType)) or type(value) in copyreg.dispatch_table:
        return False
    return Fingerprint(value).is_picklable and not isinstance(value.__reduce_ex__(pickle.DEFAULT_PROTOCOL), str)


class Foreign(Kind):
    """An object that is only referred to, since something else answers for what it holds."""

    def saved(self, contents: Any) -> Any:
        return None


def is_tied(value: Any) -> bool:
    """Whether it is a view through which gradients flow to a parameter."""
    return isinstance(value, torch.Tensor) and not value.is_leaf and value._base is not None and value._base.is_leaf


def _defies_pickle(value: Any) -> bool:
    if type(value) in LEAVES or type(value) in _BY_TYPE or type(value) in copyreg.dispatch_table:
        return False
    try:
        return not isinstance(value, (type, types.FunctionType)) and not value.__reduce_ex__(pickle.DEFAULT_PROTOCOL)
    except Exception:
        return True


def _is_resource(value: Any) -> bool:
    """Such as a file, a lock or a process group."""
    return _defies_pickle(value) and (isinstance(value, io.IOBase) or not isinstance(value, Iterator))


def _class(module: str, name: str) -> Any:
    """For `isinstance`, without importing the module, which an older torch lacks."""
    return getattr(sys.modules.get(module), name, ())


def _has_extra_state(value: Any) -> bool:
    return getattr(type(value), "get_extra_state", None) not in (None, torch.nn.Module.get_extra_state)


def _attributes_of(value: Any) -> dict[str, Any]:
    """Without hooks, wrapped methods and resources, or the objects for which `get_extra_state` answers."""
    if isinstance(value, (torch.nn.parallel.DistributedDataParallel, _class("torch._dynamo", "OptimizedModule"))):
        return {"_modules": value._modules}
    attributes = {}
    for name, held in vars(value).items():
        if name in _HOOK_ATTRIBUTES or name.startswith("__composable_api"):
            continue
        if type(held) not in LEAVES and kind_of(held) is OPAQUE:
            if _is_method(value, name, held) or _has_extra_state(value) or _is_resource(held):
                continue
        attributes[name] = held
    return attributes


def _is_method(owner: Any, name: str, held: Any) -> bool:
    return callable(held) and (name == "_compiled_call_impl" or callable(getattr(type(owner), name, None)))


def replacement(owner: Any, name: str, held: Any) -> Any:
    """What that attribute calls instead of a method of the owner's class, or `None`. A scheduler's wrapper only counts
    the calls of what it wraps. It is known by its globals, since `functools.wraps` passes its name and its marks on."""
    if not (callable(held) and callable(method := getattr(type(owner), name, None))):
        return None
    if getattr(held, "__globals__", None) is vars(torch.optim.lr_scheduler):
        held = held.__wrapped__
        method = inspect.unwrap(method, stop=lambda each: each is held)  # `torch.compile` may have wrapped it since.
    elif isinstance(held, types.MethodType) and held.__self__ is owner:
        held = held.__func__
    return None if held is method else held


def methods_of(owner: Any) -> dict[str, Any]:
    """The attributes that stand in for methods of its class. No commit holds them."""
    return {
        name: each for name, each in vars(owner).items() if _is_method(owner, name, each) and kind_of(each) is OPAQUE
    }


def _set_attributes(own: Any, attributes: dict[str, Any]) -> None:
    for name in _attributes_of(own).keys() - attributes.keys():
        del vars(own)[name]
    vars(own).update(attributes)


def parametrized_in(owner: Any) -> list[str]:
    """The names of a module's tensors that `torch.nn.utils.parametrize` computes."""
    table = vars(owner).get("_modules")
    held = table.get("parametrizations") if isinstance(table, dict) else None
    return list(held) if isinstance(held, torch.nn.ModuleDict) else []


def hook_tables_of(value: Any) -> list[dict[int, Any]]:
    """Those of a tensor, a module or an optimizer. Their keys are the numbers of the hooks' handles."""
    tables = (getattr(value, name, None) for name in _HOOK_TABLES)
    return [each for each in tables if isinstance(each, dict)]


def hooks_of(owner: Any) -> list[tuple[dict[int, Any], int, Any]]:
    """Each after its table and its number there."""
    return [(table, *entry) for table in hook_tables_of(owner) for entry in table.items() if callable(entry[1])]


def _reshard(module: Any) -> None:
    """After a `forward` alone, the module may still show its gathered parameters."""
    module.reshard()
    state = module._get_fsdp_state()
    for group in state._fsdp_param_groups if hasattr(state, "_fsdp_param_groups") else [state._fsdp_param_group]:
        unreduced = [getattr(group, "_partial_reduce_output", None)]
        for each in getattr(group, "fsdp_params", ()):
            unreduced += each.unsharded_accumulated_grad, getattr(getattr(each, "_unsharded_param", None), "grad", None)
        if any(gradient is not None for gradient in unreduced):
            raise Refusal("FSDP holds gradients that it has not reduced: commit after a `backward` that reduces them")


FROZEN, COLLECTION, TABLE, RECORD, ARRAY, GENERATOR = Frozen(), Collection(), Table(), Record(), Array(), Generator()
DENSE, SPARSE, SHARDED = Dense(), Sparse(), Sharded()
HOLDER, ATTRIBUTES, SCRIPT, OPAQUE, FOREIGN = Holder(), Attributes(), Script(), Opaque(), Foreign()
PICKLED = Pickled()
_DATA_KINDS = COLLECTION, TABLE, RECORD, ARRAY, GENERATOR, SPARSE, SHARDED, DENSE
KINDS = (*_DATA_KINDS, HOLDER, ATTRIBUTES, SCRIPT, OPAQUE, FOREIGN, PICKLED)
"""A commit names a kind by its place here. Objects are put back in this order."""

GENERATOR_CLASSES = (torch.Generator, random.Random, np.random.RandomState, np.random.Generator)
_BY_TYPE: dict[type, Kind] = {
    tuple: FROZEN,
    types.SimpleNamespace: RECORD,
    np.ndarray: ARRAY,
    **dict.fromkeys((list, set, bytearray, collections.deque), COLLECTION),
    **dict.fromkeys((dict, collections.OrderedDict, collections.Counter, collections.defaultdict), TABLE),
    **dict.fromkeys(GENERATOR_CLASSES, GENERATOR),
}


def kind_of(value: Any) -> Kind | None:
    """`None` for plain data without parts."""
    if (kind := _BY_TYPE.get(cls := type(value))) is not None or cls in LEAVES:
        return kind
    if isinstance(value, torch.Tensor):
        return _kind_of_tensor(value)
    if isinstance(value, OWNERS):
        return SCRIPT if isinstance(value, torch.jit.ScriptModule) else ATTRIBUTES
    if hasattr(cls, "load_state_dict"):
        return HOLDER
    if "<locals>" not in cls.__qualname__:
        if dataclasses.is_dataclass(cls):
            hashing: object = cls.__hash__
            return RECORD if hashing in (None, object.__hash__) else FROZEN
        if isinstance(value, tuple) and hasattr(value, "_fields"):
            return FROZEN
    try:
        _values.dumps(value)
    except TypeError:
        return OPAQUE
    return None


def _kind_of_tensor(tensor: torch.Tensor) -> Kind:
    if type(tensor) in (torch.Tensor, torch.nn.Parameter):
        if tensor.device.type == "cpu" and not tensor.is_quantized and not tensor.is_nested:
            if tensor.layout in (torch.strided, torch.sparse_coo):
                return SPARSE if tensor.is_sparse else DENSE
    elif isinstance(tensor, _class("torch.distributed.tensor", "DTensor")):
        return SHARDED
    elif torch.nn.parameter.is_lazy(tensor):
        raise Refusal("it is still lazy: call its module once before `survive`")
    raise Refusal("only ordinary tensors on the CPU can be, dense or COO, and not quantized")
