"""Commits what the hooks of modules, tensors and optimizers keep between their calls.

A variable is part of the commits from when it has first changed, so constants stay each process's own. Like the state,
it has its first value until the loop begins. A commit also holds which hooks have been removed, and the loop removes
those again as it begins.
"""

from __future__ import annotations

import collections
import contextlib
import functools
import itertools
import sys
from collections.abc import Callable, Hashable, Iterable, Iterator
from typing import Any, NamedTuple

import torch

from .. import _values
from . import _kinds as kinds
from ._functions import Methods
from ._hook_variables import ABSENT, Variable, is_cursor, is_of_a_framework, is_of_a_library, variables_of
from ._inventory import Inventory, SideInventory
from ._storages import StorageWriter
from ._wrappers import replaced

_OWNERS = torch.Tensor, torch.nn.Module, torch.optim.Optimizer
_GLOBAL_OWNERS = sys.modules["torch.nn.modules.module"], sys.modules["torch.optim.optimizer"]
_KEY = "kept by a hook"

_NOT_PLAIN = "Let it keep only tensors and plain data"
_IN_A_ROUND = """the hook `{}` cannot be committed: a round of the loop has registered it, so after a failure it would \
be missing. Register it before the loop and let it ask `State` whether to act, or remove it within its round"""
_MISSING = """a failure removes the hooks of `train`, and this call has not registered `{}` again. \
Register it in every call, before the loop"""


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
        self._has_changed = False  # Whether a commit has held it.
        self._first = variable.read()
        self._root = {} if self._first is ABSENT else {_KEY: self._first}
        self._first_packed = None if self._is_untouched() else self._pack()
        self._cursor = self._cursor_mark()

    def record(self) -> Any:
        """What it holds, or `None` if it has never changed."""
        if self._cursor != self._cursor_mark():
            raise self.refusal(f"an iterator cannot be taken back. {_NOT_PLAIN}")
        value, has_changed = self.variable.read(), self._has_changed
        if (not has_changed and self._is_untouched()) or _holds_only_handles(value):
            return None
        if value is not ABSENT and self._is_foreign(value) and is_of_a_library(value):
            if not (is_cursor(value) or self._state.restores(value)):
                return None  # Such as a log that has been opened since.
        if (packed := self._pack()) == self._first_packed and not has_changed:
            return None
        self._has_changed = True
        return packed

    def put_back(self, packed: Any, is_anothers: bool) -> None:
        value = self._first
        if packed is not None:
            self._inventory.unpack(packed[0], packed[1], is_anothers)
            value, self._has_changed = self._root.get(_KEY, ABSENT), True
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
        self._handles: list[Any] = []  # Of the hooks that `train` has registered.
        self._lasting: set[Any] = set()  # Those that it had as its loop began. Their variables outlast their removal.
        self._entries: list[_Entry] = []  # In the order of their registration.
        self._before_loop: int | None = None  # How many of those there were when this call's loop began.
        self._adopted: set[int] = set()  # The `id`s of the owners that `train` has given to the commits.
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
    def watching(self, is_committed: Callable[[Any], bool], lifted: Callable[[], Any]) -> Iterator[None]:
        """While `lifted`, the program's variables hold their own values."""
        self._is_committed = is_committed
        with self.methods.watching(), contextlib.ExitStack() as stack:
            for owner in *_OWNERS, *_GLOBAL_OWNERS:
                for name in [each for each in vars(owner) if each.startswith("register_") and each.endswith("_hook")]:
                    stack.enter_context(replaced(owner, name, lifted()(self._registering(vars(owner)[name]))))
            yield

    def record(self) -> bytearray:
        self._forget_removed()
        records = ((name, each.record()) for name, each in self._named().items())
        return _values.dumps({name: packed for name, packed in records if packed is not None})

    def kept(self) -> list[Any]:
        """The values of the variables that commits hold."""
        return [value for each in self._kept.values() if not self._is_foreign(value := each.variable.read())]

    def put_back(self, record: Any = None, is_anothers: bool = False) -> None:
        """Without a record, the variables get their first values."""
        records = _values.loads(record) if record else {}
        for name, each in self._named().items():
            each.put_back(records.get(name), is_anothers)
        self._forget_removed()  # Only now, since removed hooks may have changed what outlives them, such as globals.

    def begin_loop(self, committed: Iterable[Any]) -> None:
        """If `train` has made one of those objects by copying, it has hooks that nobody has registered."""
        entered = {(id(each.table), each.number) for each in self._entries}
        for owner in (each for each in committed if isinstance(each, _OWNERS) and not self._state.restores(each)):
            self._adopted.add(id(owner))
            for table, number, hook in kinds.hooks_of(owner):
                if (id(table), number) not in entered and not is_of_a_framework(hook):
                    handle = torch.utils.hooks.RemovableHandle(table)
                    handle.id = number
                    self._watch(hook, handle)
                    self._enter(owner, hook, table, number)
        self._forget_removed()
        self._before_loop, self._lasting = len(self._entries), set(self._handles)
        self.methods.begin_loop()

    def remove_again(self, registered: Any, may_differ: bool) -> None:
        """Removes the hooks that the commit says were removed. Another rank, or another size, `may_differ` in them.
        An earlier release has listed the methods of `train` there too."""
        entries = self._named_entries()
        present = {*entries, *self.methods.paths}
        for name, (is_registered, is_trains) in (_values.loads(registered) if registered else {}).items():
            if name in entries and not is_registered:
                entries[name].table.pop(entries[name].number, None)
            elif name not in present and is_registered and is_trains and not may_differ:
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
        self._before_loop, self._lasting, self._adopted = None, set(), set()

    def _enter(self, owner: Any, hook: Any, table: dict[int, Any], number: int) -> None:
        if not is_of_a_framework(hook):
            name = f"{self._state.path_of(owner)} {getattr(hook, '__name__', type(hook).__name__)}"
            self._entries.append(_Entry(name.strip(), table, number))

    def _named_entries(self) -> dict[str, _Entry]:
        return _numbered((each.name, each) for each in self._entries)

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
                if owner is None or self._is_committed(owner) or id(owner) in self._adopted:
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
            kept.handles.append(handle)

    def _is_foreign(self, value: Any) -> bool:
        is_wrapper = isinstance(value, torch.nn.parallel.DistributedDataParallel)
        return is_wrapper or self._is_committed(value) or kinds.kind_of(value) is kinds.OPAQUE

    def _named(self) -> dict[str, _Kept]:
        return _numbered((each.variable.name, each) for each in self._kept.values())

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


def _numbered(named: Iterable[tuple[str, Any]]) -> dict[str, Any]:
    counts: dict[str, Iterator[int]] = collections.defaultdict(lambda: itertools.count(1))
    return {f"{name} {next(counts[name])}": each for name, each in named}


def _holds_only_handles(value: Any) -> bool:
    """Those are made anew whenever their hooks are registered."""
    parts = value.values() if isinstance(value, dict) else value if isinstance(value, list) else ()
    return bool(parts) and all(isinstance(each, torch.utils.hooks.RemovableHandle) for each in parts)


def _is_registered(handle: Any) -> bool:
    return handle is None or handle.id in (handle.hooks_dict_ref() or ())
