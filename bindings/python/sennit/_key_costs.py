"""Finds out what it would cost to hash and to compare a peer's keys, before a `dict` or a `set` is asked to.

That depends on what their classes' `__hash__` and `==` read, which only running them can show. So they are first run on
stand-ins. Each use of one is paid for, and passed on to a shallow copy of its value, whose parts are stand-ins again.
"""

from __future__ import annotations

import collections
import contextlib
import dataclasses
import enum
import gc
import itertools
import math
import operator
import sys
import types
from typing import Any, Callable, Iterator

import numpy as np

_BYTES_PER_PART = 64  # Strings and arrays are read in C.
_FEW_PARTS = 16  # So many numbers of a copy are read again for the price of one. A value with no more needs no stand-in.
_PARTS_PER_BYTE = 32  # How much may be read for each byte of a document, or for each part of an array.
_NUMBERS = (type(None), bool, float, complex, enum.Enum, np.number, np.bool_, np.datetime64, type)
_SEQUENCES = (list, tuple, set, frozenset, collections.deque)


class _TooMuch(BaseException):
    """No `except Exception` of the program's may catch it."""


class KeyCosts:
    """All keys of one value together may read only so much for each of its bytes. `copy_record` takes a record, and what to apply to its parts."""

    def __init__(self, document_size: int, copy_record: Callable[[Any, Any], Any]):
        self._parts_left, self._copy_record = document_size * _PARTS_PER_BYTE, copy_record
        self._buffers: dict[int, Any] = {}  # By `id`.
        self._mapping: Any = None
        self._stand_ins: dict[int, Any] = {}  # By their values' `id`s, since containers take identical parts for equal.
        self._copies: dict[int, tuple[Any, int]] = {}  # Likewise, with the price of reading one again.

    def allow_for(self, buffer: Any) -> None:
        """It has come with the document."""
        if id(buffer) not in self._buffers:
            self._buffers[id(buffer)] = buffer
            self._parts_left += _own_parts_of(buffer) * _PARTS_PER_BYTE

    def check(self, keys: list[Any], unbounded: list[Any], mapping: Any = None) -> None:
        """Raises `ValueError` if they cost too much. The bytes of the keys that are not among the `unbounded` have paid for them.

        No key may read the `mapping` that they are to go into, since that will grow."""
        if not unbounded:
            return
        self._mapping, self._stand_ins, self._copies = mapping, {}, {}
        try:
            for key in unbounded:
                self._rehearse(hash, key)
            for pair in _colliding_pairs(keys, set(map(id, unbounded))):
                self._rehearse(operator.eq, *pair)
        except _TooMuch:
            raise ValueError("its keys would take too long to hash, or those with the same hash to compare") from None

    def _rehearse(self, operation: Any, *keys: Any) -> None:
        try:
            self.pay(1)
            operation(*map(self.stand_in_for, keys))
        except Exception:  # It may take only the real thing, and then read all of that.
            self._pay_for_all(keys)
        self.pay(0)  # NumPy drops some exceptions.

    def pay(self, parts: int) -> None:
        self._parts_left -= parts
        if self._parts_left < 0:
            raise _TooMuch

    def stand_in_for(self, value: Any) -> Any:
        if isinstance(value, _NUMBERS) or (type(value) is int and value.bit_length() <= 64):
            return value
        if id(value) not in self._stand_ins:
            kind = _DataclassStandIn if dataclasses.is_dataclass(value) else _StandIn
            self._stand_ins[id(value)] = value if self._size_if_few(value) is not None else kind(value, self)
        return self._stand_ins[id(value)]

    def glance_at(self, value: Any) -> Any:
        if value is self._mapping is not None:
            raise _TooMuch
        self.pay(1)
        return value

    def open(self, part: Any) -> Any:
        """The shallow copy, if it is a stand-in."""
        if not isinstance(part, _StandIn):
            return part
        value = self.glance_at(_value_of(part))
        if id(value) in self._copies:
            copy, price = self._copies[id(value)]
            self.pay(price)
            return copy
        parts, unmetered = _own_parts_of(value), 0

        def translate(inner: Any) -> Any:
            nonlocal unmetered
            if (stand_in := self.stand_in_for(inner)) is inner:
                unmetered += self._size_if_few(inner) or 0
            return stand_in

        self.pay(parts)
        if (copy := self._copy_of(value, translate)) is not value:
            self._copies[id(value)] = copy, parts // _FEW_PARTS + unmetered
        self.pay(unmetered)
        return copy

    def apply(self, operation: Any, *parts: Any, **options: Any) -> Any:
        values = [_value_of(part) for part in parts]
        if len(values) > 1 and any(map(_is_numeric, values)):
            self._pay_for_broadcast(values)
        return operation(*map(self.open, parts), **options)

    def _size_if_few(self, value: Any) -> int | None:
        parts, count = [value], 0
        while parts and count <= _FEW_PARTS:
            if not isinstance(part := parts.pop(), _NUMBERS):
                if part is self._mapping or not (isinstance(part, (int, str, bytes)) or type(part) in (*_SEQUENCES, dict)):
                    return None
                count += _own_parts_of(part)
                if count <= _FEW_PARTS and not isinstance(part, (int, str, bytes)):
                    parts += itertools.chain(part, part.values()) if type(part) is dict else part
        return count if count <= _FEW_PARTS else None

    def _copy_of(self, value: Any, stand_in_for: Callable[[Any], Any]) -> Any:
        kind = type(value)
        if kind in _SEQUENCES:
            return kind(map(stand_in_for, value))
        if _is_record(value):
            return self._copy_record(value, stand_in_for)
        if isinstance(value, dict):
            items = {stand_in_for(key): stand_in_for(part) for key, part in value.items()}
            return collections.defaultdict(value.default_factory, items) if isinstance(value, collections.defaultdict) else kind(items)
        if kind is np.ndarray and value.dtype == object:
            return np.fromiter(map(stand_in_for, value.flat), object, value.size).reshape(value.shape)
        return value

    def _pay_for_broadcast(self, values: list[Any]) -> None:
        if all(type(value) is np.ndarray and not value.dtype.hasobject for value in values):
            with contextlib.suppress(ValueError):  # Their shapes do not fit.
                elements = math.prod(np.broadcast_shapes(*(value.shape for value in values)))
                self.pay(elements * max(_elements_of(value.dtype) for value in values) // _BYTES_PER_PART)
        else:
            self._pay_for_all(values)

    def _pay_for_all(self, values: Any) -> None:
        """Each part as often as it is referred to. NumPy may compare each of its elements with each part of another value."""
        sizes, elements = [], []
        for value in values:
            parts, before, numeric = [value], self._parts_left, 0
            while parts:
                part = self.glance_at(_value_of(parts.pop()))
                self.pay(_own_parts_of(part) + (abs((part.stop - part.start) // part.step) if type(part) is range else 0))
                numeric += _elements_of(part) if _is_numeric(part) else 0
                if isinstance(part, np.ndarray) and part.dtype == object:
                    parts += part.flat
                elif isinstance(part, (*_SEQUENCES, dict)) or _is_record(part):
                    parts += (each for each in gc.get_referents(part) if not isinstance(each, type))
            sizes.append(before - self._parts_left + numeric)
            elements.append(numeric)
        self.pay(sum(count * (sum(sizes) - size) for count, size in zip(elements, sizes)) // _BYTES_PER_PART)


def _colliding_pairs(keys: list[Any], unbounded: set[int]) -> Iterator[tuple[Any, Any]]:
    """In both orders, if one of the two is unbounded."""
    for _, group in itertools.groupby(sorted(keys, key=hash), hash):
        colliding = list(group)
        for at, key in enumerate(colliding):
            for other in colliding[:at] + colliding[at + 1:] if id(key) in unbounded else ():
                yield key, other
                if id(other) not in unbounded:
                    yield other, key


def _is_record(value: Any) -> bool:
    kind = type(value)
    return kind is types.SimpleNamespace or dataclasses.is_dataclass(kind) or (isinstance(value, tuple) and hasattr(kind, "_fields"))


def _is_hashed_at_once(kind: Any) -> bool:
    """Strings keep their hashes, and that of a tensor is its identity."""
    return kind in (str, bytes) or kind.__hash__ is object.__hash__ or (hasattr(kind, "__torch_function__") and hasattr(kind, "stride"))


def _is_numeric(value: Any) -> bool:
    """Whether NumPy or torch compares it."""
    return isinstance(value, np.dtype) or (hasattr(type(value), "__array__") and not _is_record(value))


def _elements_of(value: Any) -> int:
    """Bytes count as elements, and so do elements that have no bytes."""
    if not isinstance(value, np.dtype):
        with contextlib.suppress(RuntimeError):  # A lazy tensor has no shape.
            return int(math.prod(value.shape)) * (_elements_of(value.dtype) if isinstance(value.dtype, np.dtype) else 1)
        return 0
    if value.subdtype is not None:
        return math.prod(value.shape) * _elements_of(value.base)
    return max(1, value.itemsize, sum(_elements_of(value[name]) for name in value.names or ()))


def _own_parts_of(value: Any) -> int:
    if isinstance(value, (str, bytes, bytearray)):
        return len(value) // _BYTES_PER_PART
    if isinstance(value, (int, range)):
        return sys.getsizeof(value) // _BYTES_PER_PART
    if isinstance(value, memoryview):
        return value.nbytes // _BYTES_PER_PART
    if isinstance(value, (*_SEQUENCES, dict)):
        return len(gc.get_referents(value)) if _is_record(value) else len(value)
    if _is_numeric(value):
        return value.size if type(value) is np.ndarray and value.dtype == object else _elements_of(value) // _BYTES_PER_PART
    return len(getattr(value, "__dict__", ()))


def _state_of(stand_in: _StandIn) -> tuple[Any, KeyCosts]:
    return object.__getattribute__(stand_in, "_state")  # type: ignore[no-any-return]


def _value_of(part: Any) -> Any:
    return _state_of(part)[0] if isinstance(part, _StandIn) else part


def _passed_on(operation: Any) -> Any:
    return lambda self, *others: _state_of(self)[1].apply(operation, self, *others)


class _StandIn:
    """What takes no longer for a large value than for a small one needs no copy, and costs one part."""

    __slots__ = ("_state",)
    __array_ufunc__ = None  # So NumPy leaves `==` to this side.

    def __init__(self, value: Any, costs: KeyCosts):
        self._state = value, costs

    def __getattribute__(self, name: str) -> Any:
        value, costs = _state_of(self)
        if name == "__class__":
            return type(value)
        if name in ("__deepcopy__", "__reduce_ex__"):
            raise TypeError("a deep copy could be read without paying")
        if _is_record(value) or name.startswith("__") or callable(part := getattr(costs.glance_at(value), name)):
            return getattr(costs.open(self), name)
        return costs.stand_in_for(part)

    def __hash__(self) -> int:
        value, costs = _state_of(self)
        return hash(costs.glance_at(value) if _is_hashed_at_once(type(value)) else costs.open(self))

    def __len__(self) -> int:
        value, costs = _state_of(self)
        return len(costs.open(self) if _is_record(value) else costs.glance_at(value))

    def __bool__(self) -> bool:
        value, costs = _state_of(self)
        return bool(costs.open(self) if _is_record(value) else costs.glance_at(value))

    def __getitem__(self, index: Any) -> Any:
        value, costs = _state_of(self)
        if _is_record(value) or type(index) not in (int, str):
            return costs.open(self)[costs.open(index)]
        return costs.stand_in_for(costs.glance_at(value)[index])

    def __iter__(self) -> Iterator[Any]:
        value, costs = _state_of(self)
        costs.pay(len(value) if type(value) is range else 0)
        return iter(costs.open(self))

    def __array_function__(self, function: Any, kinds: Any, arguments: Any, options: Any) -> Any:
        return _state_of(self)[1].apply(function, *arguments, **options)

    __eq__, __ne__, __lt__, __sub__, __contains__ = map(_passed_on, (operator.eq, operator.ne, operator.lt, operator.sub, operator.contains))
    __repr__, __str__ = map(_passed_on, (repr, str))


class _DataclassStandIn(_StandIn):
    __slots__ = ()
    __dataclass_fields__: dict[str, Any] = {}  # `dataclasses` looks for it in the true type.
