"""Commits what the hooks of modules, tensors and optimizers keep between their calls.

A variable is part of the commits from when it has first changed, so constants stay each process's own. A hook that
`train` registers gets its variables back when the next call of `train` registers it again.
"""

from __future__ import annotations

import collections
import contextlib
import functools
import sys
from collections.abc import Callable, Hashable, Iterator
from typing import Any

import torch

from .. import _values
from . import _kinds as kinds
from ._hook_variables import ABSENT, Variable, is_cursor, is_of_a_library, variables_of
from ._inventory import Inventory, SideInventory
from ._source import counts_from_a_constant, returns_a_value
from ._storages import StorageWriter
from ._wrappers import replaced

_OWNERS = torch.Tensor, torch.nn.Module, torch.optim.Optimizer
_GLOBAL_OWNERS = sys.modules["torch.nn.modules.module"], sys.modules["torch.optim.optimizer"]
_KEY = "kept by a hook"

_NOT_PLAIN = "Let it keep only tensors and plain data"
_RENEWED = """the hook is registered anew for each commit, so after a failure a new one would get what an old one \
had kept. Remove it before the commit, or register it only once"""
_COUNTED = """a hook computes with `{0}`, which `train` changes from commit to commit, and which would start again \
after a failure. Keep it in `State`, from before `survive` is called:

    state.{0} = {1}"""


class _Kept:
    """One variable, and what it held when it was found."""

    def __init__(self, variable: Variable, state: Inventory, is_foreign: Callable[[Any], bool]):
        self.variable, self._state, self._is_foreign = variable, state, is_foreign
        self.handles: list[Any] = []  # Those of the hooks of `train` that use it. None stands for an earlier hook.
        self.commits = 0  # How many of this process's have held it.
        self.is_resumed = False  # Whether it has been given what a commit held.
        self._first = variable.read()
        self._root = {} if self._first is ABSENT else {_KEY: self._first}
        self._first_packed = None if self._is_untouched() else self._pack()
        self._cursor = self._cursor_mark()

    def record(self) -> Any:
        """What it holds, or `None` if it has never changed."""
        if self._cursor != self._cursor_mark():
            raise self.refusal(f"an iterator cannot be taken back. {_NOT_PLAIN}")
        value, has_changed = self.variable.read(), self.commits or self.is_resumed
        if (not has_changed and self._is_untouched()) or _holds_only_handles(value):
            return None
        if value is not ABSENT and self._is_foreign(value) and is_of_a_library(value):
            if not (is_cursor(value) or self._state.restores(value)):
                return None  # Such as a log that has been opened since.
        if (packed := self._pack()) == self._first_packed and not has_changed:
            return None
        self.commits += 1
        return packed

    def put_back(self, packed: Any, is_anothers: bool) -> None:
        value = self._first
        if packed is not None:
            self._inventory.unpack(packed[0], packed[1], is_anothers)
            value, self.is_resumed = self._root.get(_KEY, ABSENT), True
        elif self._first_packed is not None and not self._is_foreign(value):
            self._inventory.unpack(*self._first_packed)
        if self.variable.write and self.variable.read() is not value:
            self.variable.write(value)

    def refusal(self, reason: str) -> TypeError:
        return TypeError(f"what a hook keeps in `{self.variable.name}` cannot be committed: {reason}")

    @functools.cached_property
    def _inventory(self) -> Inventory:
        return SideInventory(self._root, self._state, self._is_foreign)

    def _is_untouched(self) -> bool:
        value = self.variable.read()
        return value is self._first and (value is ABSENT or type(value) in kinds.LEAVES or self._is_foreign(value))

    def _cursor_mark(self) -> Any:
        return kinds.OPAQUE.mark(self._first, kinds.OPAQUE.read(self._first)) if is_cursor(self._first) else None

    def _pack(self) -> tuple[Any, dict[str, bytes]]:
        try:
            inventory, value = self._inventory, self.variable.read()
            self._root.clear() if value is ABSENT else self._root.update({_KEY: value})
            packed = inventory.pack(storages := StorageWriter(), others=[self._state])
        except (TypeError, ValueError) as error:
            raise self.refusal(f"it is not plain data. {_NOT_PLAIN}") from error
        return packed, {name: bytes(each) for name, each in storages.buffers().items()}


class Hooks:
    """Serves all calls of `train`."""

    def __init__(self, state: Inventory):
        self._state = state
        self._is_committed: Callable[[Any], bool] = state.restores
        self._first_later_handle = torch.utils.hooks.RemovableHandle.next_id
        self._kept: dict[Hashable, _Kept] = {}  # By their variables' identities, in the order of their finding.
        self._counts: collections.Counter[str] = collections.Counter()  # How many of those have each name.
        self._handles: list[Any] = []  # Of the hooks that `train` has registered.
        self._returning: list[tuple[Any, Any]] = []  # Those that return a value, each after its handle.
        self._counted: dict[tuple[int, str], str] = {}  # What their counts held at their first commit.
        self._awaited: dict[str, Any] = {}  # What the commit holds for hooks that `train` has yet to register again.
        self._short_lived: set[str] = set()  # The names of the variables that have gone after just one commit.
        self._is_anothers = False  # Whether the commit is another rank's.
        for table in self._tables():
            for hook in filter(callable, table.values()):
                self._watch(hook, None)

    @contextlib.contextmanager
    def watching(self, is_committed: Callable[[Any], bool]) -> Iterator[None]:
        self._is_committed = is_committed
        with contextlib.ExitStack() as stack:
            for owner in *_OWNERS, *_GLOBAL_OWNERS:
                for name in [each for each in vars(owner) if each.startswith("register_") and each.endswith("_hook")]:
                    stack.enter_context(replaced(owner, name, self._registering(vars(owner)[name])))
            yield

    def record(self) -> bytearray:
        self._forget_removed()
        self._refuse_counts()
        records = ((name, each.record()) for name, each in self._named())
        return _values.dumps(self._awaited | {name: packed for name, packed in records if packed is not None})

    def put_back(self, record: Any) -> None:
        self._awaited = _values.loads(record) if record else {}
        for name, each in self._named():
            each.put_back(self._awaited.pop(name, None), self._is_anothers)

    def resume(self, record: Any, is_anothers: bool) -> None:
        self._is_anothers = is_anothers
        if self._handles:
            self.put_back(record)  # The removed hooks may have changed what outlives them, such as globals.
            self._forget_removed()
        self._short_lived.clear()
        self.put_back(record)

    def returning(self) -> list[str]:
        self._returning = [each for each in self._returning if _is_registered(each[0])]
        return sorted(getattr(hook, "__qualname__", type(hook).__qualname__) for _, hook in self._returning)

    def _refuse_counts(self) -> None:
        """A variable of `train` starts again after a failure, which is easily overlooked where only a hook reads it."""
        for handle, hook in (each for each in self._returning if _is_registered(each[0])):
            for name, first in counts_from_a_constant(hook.__code__) if hasattr(hook, "__code__") else ():
                value = repr(hook.__closure__[hook.__code__.co_freevars.index(name)].cell_contents)
                if self._counted.setdefault((handle.id, name), value) != value:
                    raise TypeError(_COUNTED.format(name, first))

    def stop_resuming(self) -> None:
        self._awaited = {}

    def drop_later(self) -> None:
        """Removes the hooks of `train`. A replacement lacks them, and the next call would add them a second time."""
        for handle in self._handles:
            handle.remove()
        for table in self._tables():
            for number in [each for each in table if each >= self._first_later_handle]:
                del table[number]

    def _tables(self) -> Iterator[dict[int, Any]]:
        for each in self._state.originals(*_OWNERS).values():
            yield from kinds.hook_tables_of(each)
        for module in _GLOBAL_OWNERS:
            yield from (each for name, each in vars(module).items() if "_global_" in name and isinstance(each, dict))

    def _registering(self, register: Callable[..., Any]) -> Callable[..., Any]:
        @functools.wraps(register)
        def note(*arguments: Any, **keywords: Any) -> Any:
            handle = register(*arguments, **keywords)
            owner = arguments[0] if "." in register.__qualname__ else None
            if not isinstance(owner, torch.Tensor) or owner.is_leaf:
                self._forget_removed()
                self._watch(hook := keywords["hook"] if "hook" in keywords else arguments[owner is not None], handle)
                if (owner is None or self._is_committed(owner)) and not is_of_a_library(hook) and returns_a_value(hook):
                    self._returning.append((handle, hook))
            return handle

        return note

    def _watch(self, hook: Any, handle: Any) -> None:
        try:
            variables = variables_of(hook, self._is_committed)
        except kinds.Refusal as reason:
            raise TypeError(f"what the hook {hook!r} keeps cannot be committed: {reason}") from None
        self._handles += [handle] if handle and variables else []
        for variable in variables:
            if (kept := self._kept.get(variable.identity)) is None:
                kept = self._kept[variable.identity] = _Kept(variable, self._state, self._is_foreign)
                if variable.name in self._short_lived:
                    raise kept.refusal(_RENEWED)
                if (packed := self._awaited.pop(_next_name(self._counts, kept), None)) is not None:
                    kept.put_back(packed, self._is_anothers)
            kept.handles.append(handle)

    def _is_foreign(self, value: Any) -> bool:
        is_wrapper = isinstance(value, torch.nn.parallel.DistributedDataParallel)
        return is_wrapper or self._is_committed(value) or kinds.kind_of(value) is kinds.OPAQUE

    def _named(self) -> list[tuple[str, _Kept]]:
        self._counts.clear()
        return [(_next_name(self._counts, each), each) for each in self._kept.values()]

    def _forget_removed(self) -> None:
        if all(map(_is_registered, self._handles)):
            return
        self._handles = list(filter(_is_registered, self._handles))
        for identity, each in list(self._kept.items()):
            each.handles = list(filter(_is_registered, each.handles))
            if not each.handles:
                del self._kept[identity]
                self._counts[each.variable.name] -= 1
                self._short_lived |= {each.variable.name} if each.commits == 1 and not each.is_resumed else set()


def _next_name(counts: collections.Counter[str], kept: _Kept) -> str:
    counts[kept.variable.name] += 1
    return f"{kept.variable.name} {counts[kept.variable.name]}"


def _holds_only_handles(value: Any) -> bool:
    """Those are made anew whenever their hooks are registered."""
    parts = value.values() if isinstance(value, dict) else value if isinstance(value, list) else ()
    return bool(parts) and all(isinstance(each, torch.utils.hooks.RemovableHandle) for each in parts)


def _is_registered(handle: Any) -> bool:
    return handle is None or handle.id in (handle.hooks_dict_ref() or ())
