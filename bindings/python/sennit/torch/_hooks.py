"""Commits what the hooks of modules, tensors and optimizers keep between their calls.

A variable is part of the commits from when it has first changed, so constants stay each process's own. A hook that
`train` registers gets its variables back when the next call of `train` registers it again. A commit also
holds which hooks have been removed, and the loop removes those again as it begins.
"""

from __future__ import annotations

import collections
import contextlib
import functools
import sys
from collections.abc import Callable, Hashable, Iterator
from typing import Any, NamedTuple

import torch

from .. import _values
from . import _kinds as kinds
from ._hook_variables import ABSENT, Variable, is_cursor, is_of_a_framework, is_of_a_library, variables_of
from ._inventory import Inventory, SideInventory
from ._methods import Methods
from ._storages import StorageWriter
from ._wrappers import replaced

_OWNERS = torch.Tensor, torch.nn.Module, torch.optim.Optimizer
_GLOBAL_OWNERS = sys.modules["torch.nn.modules.module"], sys.modules["torch.optim.optimizer"]
_KEY = "kept by a hook"

_NOT_PLAIN = "Let it keep only tensors and plain data"
_IN_A_ROUND = """the hook `{}` cannot be committed: a round of the loop has registered it, so after a failure it would \
be missing. Register it before the loop and let it ask `State` whether to act, or remove it within its round"""
_MISSING = """a failure removes the hooks and methods that `train` has set, and this call has not registered `{}` \
again. Register it in every call, before the loop"""


class _Entry(NamedTuple):
    """A hook of the program, which is registered while its table has its number."""

    name: str  # The same in every process.
    table: dict[int, Any]
    number: int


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
        self._kept: dict[Hashable, _Kept] = {}  # By their variables' identities, in the order of their finding.
        self._counts: collections.Counter[str] = collections.Counter()  # How many of those have each name.
        self._handles: list[Any] = []  # Of the hooks that `train` has registered.
        self._lasting: set[Any] = set()  # Those that it had as its loop began. Their variables outlast their removal.
        self._entries: list[_Entry] = []  # In the order of their registration.
        self._before_loop: int | None = None  # How many of those there were when this call's loop began.
        self._awaited: dict[str, Any] = {}  # What the commit holds for hooks that `train` has yet to register again.
        self._is_anothers = False  # Whether the commit is another rank's.
        self._is_resized = False  # Whether it is of a job of another size, whose ranks may have had other hooks.
        self._first_tables = [(table, dict(table)) for _, table in self._tables() if table]
        modules = state.originals(torch.nn.Module).values()
        # A parametrization is a property of a class that torch has made for its module.
        self._first_classes = [
            (each, type(each), dict(vars(type(each)))) for each in modules if kinds.parametrized_in(each)
        ]
        self.methods = Methods(state)
        for owner, table in self._tables():
            for number, hook in table.items():
                if callable(hook):
                    self._watch(hook, None)
                    self._enter(owner, hook, table, number)
        self._before_train = len(self._entries)

    @contextlib.contextmanager
    def watching(self, is_committed: Callable[[Any], bool]) -> Iterator[None]:
        self._is_committed = is_committed
        with self.methods.watching(), contextlib.ExitStack() as stack:
            for owner in *_OWNERS, *_GLOBAL_OWNERS:
                for name in [each for each in vars(owner) if each.startswith("register_") and each.endswith("_hook")]:
                    stack.enter_context(replaced(owner, name, self._registering(vars(owner)[name])))
            yield

    def record(self) -> bytearray:
        self._forget_removed()
        records = ((name, each.record()) for name, each in self._named())
        return _values.dumps(self._awaited | {name: packed for name, packed in records if packed is not None})

    def kept(self) -> list[Any]:
        """The values of the variables that commits hold."""
        return [value for each in self._kept.values() if not self._is_foreign(value := each.variable.read())]

    def put_back(self, record: Any) -> None:
        self._awaited = _values.loads(record) if record else {}
        for name, each in self._named():
            each.put_back(self._awaited.pop(name, None), self._is_anothers)

    def resume(self, record: Any, is_anothers: bool, is_resized: bool = False) -> None:
        self._is_anothers, self._is_resized = is_anothers, is_resized
        if self._handles:
            self.put_back(record)  # The removed hooks may have changed what outlives them, such as globals.
            self._forget_removed()
        self.put_back(record)

    def may_differ(self) -> bool:
        """Whether the rank that made the commit may have had other hooks."""
        return self._is_anothers or self._is_resized

    def begin_loop(self, registered: Any) -> None:
        """Removes the hooks that the commit says were removed."""
        self._awaited, self._before_loop = {}, len(self._entries)
        self._lasting = set(filter(_is_registered, self._handles))
        self.methods.begin_loop()
        entries = self._named_entries()
        present, expected = {*entries, *(self.methods.of_loop or ())}, _values.loads(registered) if registered else {}
        for name, (is_registered, is_trains) in expected.items():
            if name in entries and not is_registered:
                entries[name].table.pop(entries[name].number, None)
            elif name not in present and is_registered and is_trains and not self.may_differ():
                raise RuntimeError(_MISSING.format(name))

    def end_loop(self) -> None:
        """No round follows that could miss a hook."""
        del self._entries[self._before_loop :]

    def registered(self) -> bytearray:
        if self._before_loop is not None:
            for each in self._entries[self._before_loop :]:
                if each.number in each.table:
                    raise TypeError(_IN_A_ROUND.format(each.name))
            del self._entries[self._before_loop :]
        entries = enumerate(self._named_entries().items())
        return _values.dumps(
            {name: (each.number in each.table, at >= self._before_train) for at, (name, each) in entries}
            | dict.fromkeys(self.methods.of_loop or (), (True, True))
        )

    def drop_later(self) -> None:
        """Leaves hooks and methods as a replacement has them: without those of `train`, and with those it removed."""
        for handle in self._handles:
            handle.remove()
        for _, table in self._tables():
            table.clear()
        for table, first in self._first_tables:
            table.clear()
            table.update(first)
        self.methods.take_back()
        for module, cls, members in self._first_classes:
            module.__class__ = cls
            for name in members.keys() - vars(cls).keys():
                setattr(cls, name, members[name])
        del self._entries[self._before_train :]
        self._before_loop, self._lasting = None, set()

    def _enter(self, owner: Any, hook: Any, table: dict[int, Any], number: int) -> None:
        if not is_of_a_framework(hook):
            name = f"{self._state.path_of(owner)} {getattr(hook, '__name__', type(hook).__name__)}"
            self._entries.append(_Entry(name.strip(), table, number))

    def _named_entries(self) -> dict[str, _Entry]:
        counts: collections.Counter[str] = collections.Counter()
        return {_next_name(counts, each.name): each for each in self._entries}

    def _tables(self) -> Iterator[tuple[Any, dict[int, Any]]]:
        """Each after its owner."""
        for owner in self._state.originals(*_OWNERS).values():
            yield from ((owner, each) for each in kinds.hook_tables_of(owner))
        for module in _GLOBAL_OWNERS:
            tables = (each for name, each in vars(module).items() if "_global_" in name and isinstance(each, dict))
            yield from ((None, each) for each in tables)

    def _registering(self, register: Callable[..., Any]) -> Callable[..., Any]:
        @functools.wraps(register)
        def note(*arguments: Any, **keywords: Any) -> Any:
            handle = register(*arguments, **keywords)
            owner = arguments[0] if "." in register.__qualname__ else None
            if not isinstance(owner, torch.Tensor) or owner.is_leaf:
                self._forget_removed()
                self._watch(hook := keywords["hook"] if "hook" in keywords else arguments[owner is not None], handle)
                if owner is None or self._is_committed(owner):
                    self._enter(owner, hook, handle.hooks_dict_ref(), handle.id)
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
                if (packed := self._awaited.pop(_next_name(self._counts, variable.name), None)) is not None:
                    kept.put_back(packed, self._is_anothers)
            kept.handles.append(handle)

    def _is_foreign(self, value: Any) -> bool:
        is_wrapper = isinstance(value, torch.nn.parallel.DistributedDataParallel)
        return is_wrapper or self._is_committed(value) or kinds.kind_of(value) is kinds.OPAQUE

    def _named(self) -> list[tuple[str, _Kept]]:
        self._counts.clear()
        return [(_next_name(self._counts, each.variable.name), each) for each in self._kept.values()]

    def _forget_removed(self) -> None:
        def stays(handle: Any) -> bool:
            return handle in self._lasting or _is_registered(handle)

        if all(map(stays, self._handles)):
            return
        self._handles = list(filter(stays, self._handles))
        for identity, each in list(self._kept.items()):
            each.handles = list(filter(stays, each.handles))
            if not each.handles:
                del self._kept[identity]
                self._counts[each.variable.name] -= 1


def _next_name(counts: collections.Counter[str], name: str) -> str:
    counts[name] += 1
    return f"{name} {counts[name]}"


def _holds_only_handles(value: Any) -> bool:
    """Those are made anew whenever their hooks are registered."""
    parts = value.values() if isinstance(value, dict) else value if isinstance(value, list) else ()
    return bool(parts) and all(isinstance(each, torch.utils.hooks.RemovableHandle) for each in parts)


def _is_registered(handle: Any) -> bool:
    return handle is None or handle.id in (handle.hooks_dict_ref() or ())
