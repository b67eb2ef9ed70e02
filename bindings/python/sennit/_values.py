"""Python values as bytes for a peer, in a form that holds only data. Loading a pickle would run whatever its sender
chose.

The form is a JSON document, followed by the bytes of its arrays. Whatever is not a JSON scalar is a list that begins
with its kind. A class is named only for a named tuple, a dataclass or an enumeration. It must have been imported
already, and neither its `__init__` nor its `__setstate__` is called.
"""

from __future__ import annotations

import collections
import dataclasses
import enum
import functools
import io
import itertools
import json
import math
import pickle
import re
import struct
import sys
import types
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from . import _keys
from ._hash_tables import check_for_dict, check_for_set, lasting_order

_PLAIN, _PICKLED = b"d", b"p"
_HEADER = struct.Struct("<cQ")  # The form, and the length of the document.

_SCALARS = (type(None), bool, float, str)
_SETS: dict[str, Any] = {kind.__name__: kind for kind in (set, frozenset)}
_MAPPINGS: dict[str, Any] = {kind.__name__: kind for kind in (dict, collections.OrderedDict, collections.Counter)}
_FACTORIES: dict[str, Any] = {kind.__name__: kind for kind in (list, dict, set, int, float)}
_SIMPLE_DTYPE = re.compile(r"\|O|[<>|][biufcSUV][0-9]+|[<>][mM]8(\[([1-9][0-9]*)?[A-Za-z]+\])?")
# Python frees a deque, a `defaultdict` or an array of objects by recursion in C. So only so many may lie directly in
# one another.
_DEEPEST = 16
# Loading a level of a value takes up to 6 frames. The rest of Python's limit is left for the caller of `loads`.
_FRAMES_PER_LEVEL = 8
_DOUBLE = struct.Struct("<d")
_PICKLE_IT = "To pickle it, give every rank `allow_pickle=True`, which lets the ranks run code in each other"

Translation = Callable[[Any], Any]


def dumps(
    value: object, allow_pickle: bool = False, to_plain: Translation | None = None, apart: dict[int, Any] | None = None
) -> bytearray:
    """`to_plain` gives plain data in place of a value of another type, or else `None`. Raises `TypeError` for the rest.
    `apart` has, by their `id`s, the arrays and `bytearray`s that travel by themselves, and what to write in their
    places."""
    if allow_pickle:
        return bytearray(_PICKLED) + (_pickled(value, apart) if apart else pickle.dumps(value, pickle.HIGHEST_PROTOCOL))
    writer = _Writer(to_plain, apart or {})
    document = json.dumps(writer.write(value), separators=(",", ":"), ensure_ascii=False).encode(
        "utf-8", "surrogatepass"
    )
    return bytearray().join([_HEADER.pack(_PLAIN, len(document)), document, *writer.blobs])


def loads(
    data: Any, allow_pickle: bool = False, from_plain: Translation | None = None, from_apart: Translation | None = None
) -> Any:
    """`from_plain` undoes `to_plain`, and `from_apart` undoes `apart`. Bytes after the value are ignored. Raises
    `ValueError`, which is none of the library's errors, since the other ranks know nothing of it."""
    view = memoryview(data)
    if view[:1] == _PICKLED:
        if not allow_pickle:
            raise ValueError("another rank has sent a pickle: give every rank the same `allow_pickle`")
        return _Unpickler(view[1:], from_apart).load() if from_apart else pickle.loads(view[1:])
    try:
        end = _HEADER.size + _HEADER.unpack_from(view)[1]
        return _Reader(view[end:], from_plain, from_apart).read(json.loads(bytes(view[_HEADER.size : end])))
    except (
        ValueError,
        TypeError,
        LookupError,
        AttributeError,
        ArithmeticError,
        RuntimeError,
        SyntaxError,
        SystemError,
        struct.error,
    ) as error:
        raise ValueError(f"another rank has sent a value that cannot be read here: {error}") from error


def check_loadable(data: Any, from_plain: Translation | None = None, from_apart: Translation | None = None) -> None:
    """Raises `ValueError` if `loads` would refuse this plain data, as it does whatever looks like an attack."""
    try:
        loads(data, from_plain=from_plain, from_apart=from_apart)
    except ValueError as error:
        raise ValueError(f"a value could not be loaded again: {error.__cause__}. {_PICKLE_IT}") from None


def _pickled(value: object, apart: dict[int, Any]) -> bytes:
    class Pickler(pickle.Pickler):
        def persistent_id(self, part: object) -> Any:
            return apart.get(id(part))

    Pickler(stream := io.BytesIO(), pickle.HIGHEST_PROTOCOL).dump(value)
    return stream.getvalue()


class _Unpickler(pickle.Unpickler):
    """A class within `loads` would keep `from_apart`, and so its checkpoint, until the next garbage collection."""

    def __init__(self, data: memoryview, from_apart: Translation):
        super().__init__(io.BytesIO(data))
        self._from_apart = from_apart

    def persistent_load(self, description: Any) -> Any:
        return self._from_apart(description)


def _is_record(kind: Any) -> bool:
    if not isinstance(kind, type) or hasattr(kind, "__del__"):
        return False
    if issubclass(kind, tuple):
        return hasattr(kind, "_fields")
    return issubclass(kind, enum.Enum) or (dataclasses.is_dataclass(kind) and kind.__new__ is object.__new__)


def _record_class(module: str, name: str) -> Any:
    found: Any = sys.modules.get(module)
    for part in name.split("."):
        found = getattr(found, "__dict__", {}).get(part)
    return found if _is_record(found) else None


def _is_copied(kind: type) -> bool:
    """Whether it is written anew for each reference. These can be in keys, whose bytes must bound the time to hash
    them."""
    return issubclass(kind, (tuple, frozenset, int, str, range, np.flexible, np.dtype))


def _description_of(dtype: Any) -> Any:
    if dtype.names is not None:
        fields = [(name, *dtype.fields[name]) for name in dtype.names]
        return [
            "aligned" if dtype.isalignedstruct else "fields",
            dtype.itemsize,
            *([name, _description_of(part), *place] for name, part, *place in fields),
        ]
    return dtype.str if dtype.subdtype is None else ["subarray", _description_of(dtype.base), dtype.shape]


def _dtype_of(description: Any) -> np.dtype[Any]:
    """NumPy trusts a description: its sizes and offsets may wrap, and it divides by a unit of time that is 0."""
    match description:
        case str(text) if _SIMPLE_DTYPE.fullmatch(text) and np.dtype(text).str == text:
            return np.dtype(text)
        case ["subarray", base, list(shape)]:
            return np.dtype((_dtype_of(base), tuple(shape)))
        case ["fields" | "aligned", int(), *_]:
            layout, size, *fields = description
            parts, offsets = [_dtype_of(field[1]) for field in fields], [field[2] for field in fields]
            if 0 <= size < 1 << 31 and all(0 <= offset <= size - part.itemsize for part, offset in zip(parts, offsets)):
                return np.dtype(
                    {
                        "names": [field[0] for field in fields],
                        "formats": parts,
                        "offsets": offsets,
                        "itemsize": size,
                        "titles": [field[3] if len(field) > 3 else None for field in fields],
                    },
                    layout == "aligned",
                )
    raise ValueError("a dtype is not possible")


def _find_slots(kind: type) -> dict[str, Any]:
    """Without those that a subclass hides, as by a field's new default."""
    return {
        name: slot
        for base in kind.__mro__
        if "__slots__" in vars(base)
        for name, slot in vars(base).items()
        if isinstance(slot, types.MemberDescriptorType) and getattr(kind, name, None) is slot
    }


_slots_of: Callable[[type], dict[str, Any]] = functools.lru_cache(_find_slots)  # mypy takes no class for hashable.


def _fields_of(record: Any) -> dict[str, Any]:
    names = [field.name for field in dataclasses.fields(record)] if dataclasses.is_dataclass(record) else []
    names += [name for name in _slots_of(type(record)) if hasattr(record, name)]
    return {**{name: getattr(record, name) for name in names}, **getattr(record, "__dict__", {})}


class _Writer:
    def __init__(self, to_plain: Translation | None, apart: dict[int, Any]):
        self.blobs: list[Any] = []
        self._to_plain, self._apart = to_plain, apart
        self._seen: dict[
            int, tuple[int, object]
        ] = {}  # By `id`: its number, and the object, so that the `id` stays its own.
        self._levels_left = sys.getrecursionlimit() // _FRAMES_PER_LEVEL

    def write(self, value: Any) -> Any:
        kind = type(value)
        if kind in _SCALARS:  # JSON would make one object of all NaNs, and so one key.
            return value if value == value else ["nan", self._blob(_DOUBLE.pack(value))]
        if kind is int:
            return value if value.bit_length() <= 64 else ["int", hex(value)]
        if id(value) in self._seen:
            return ["same", self._seen[id(value)][0]]
        if self._levels_left == 0:
            raise ValueError(
                "a value is nested too deeply to be loaded again: flatten it, or raise `sys.setrecursionlimit` on "
                "every rank"
            )
        self._levels_left -= 1
        if _is_copied(kind):
            node = self._contents_of(value)
        else:
            number = len(self._seen)
            self._seen[id(value)] = number, value
            node = ["first", number, self._contents_of(value)]
        self._levels_left += 1
        return node

    def _keys_of(self, table: Any) -> list[Any]:
        try:
            _keys.check_classes(list(table))
        except TypeError as error:
            raise TypeError(f"{error}. {_PICKLE_IT}") from None
        return list(table)

    def _contents_of(self, value: Any) -> list[Any]:
        kind = type(value)
        if id(value) in self._apart:
            return ["apart", self.write(self._apart[id(value)])]
        if kind in (list, tuple):
            return [kind.__name__, *map(self.write, value)]
        if kind in _SETS.values():
            members = self._keys_of(value)
            return [kind.__name__, *map(self.write, lasting_order(members) if kind is frozenset else members)]
        if kind in _MAPPINGS.values():  # A `state_dict` of torch's is an `OrderedDict` with an attribute.
            return [kind.__name__, self._items_of(value), self._items_of(getattr(value, "__dict__", {}))]
        if kind is collections.defaultdict and value.default_factory in _FACTORIES.values():
            return ["defaultdict", value.default_factory.__name__, self._items_of(value)]
        if kind is collections.deque:
            return ["deque", value.maxlen, *map(self.write, value)]
        if kind in (bytes, bytearray):
            return [kind.__name__, self._blob(value)]
        if kind is complex:
            return ["complex", value.real, value.imag]
        if kind is range:
            return ["range", value.start, value.stop, value.step]
        if kind is types.SimpleNamespace:
            return ["namespace", self._items_of(vars(value))]
        if isinstance(value, np.dtype):
            return ["dtype", _description_of(value)]
        if kind is np.ndarray and value.dtype == object:
            return ["fortran objects" if value.flags.fnc else "objects", value.shape, *map(self.write, value.flat)]
        if kind is np.str_:  # By way of an array, these two would lose the zeros at their ends.
            return ["numpy str", str.__str__(value)]
        if kind is np.bytes_:
            return ["numpy bytes", self._blob(value)]
        if (kind is np.ndarray or isinstance(value, np.generic)) and not value.dtype.hasobject:
            array = np.asarray(value, order="C")
            return [
                "scalar" if kind is not np.ndarray else "fortran array" if value.flags.fnc else "array",
                self.write(array.dtype),
                array.shape,
                self._blob(array.reshape(-1).view(np.uint8).data if array.nbytes else b""),
            ]
        if self._to_plain is not None and (plain := self._to_plain(value)) is not None:
            return ["translated", self.write(plain)]
        if _record_class(kind.__module__, kind.__qualname__) is kind:
            if isinstance(value, enum.Enum):
                return [
                    "record",
                    kind.__module__,
                    kind.__qualname__,
                    self.write(value.value if isinstance(value, enum.Flag) else value.name),
                    [],
                ]
            return [
                "record",
                kind.__module__,
                kind.__qualname__,
                self.write(tuple(value) if isinstance(value, tuple) else None),
                self._items_of(_fields_of(value)),
            ]
        raise TypeError(
            f"a {kind.__qualname__} is not plain data, such as numbers, strings, arrays and containers of them. "
            + _PICKLE_IT
        )

    def _items_of(self, mapping: Any) -> list[Any]:
        return [[self.write(key), self.write(value)] for key, value in zip(self._keys_of(mapping), mapping.values())]

    def _blob(self, data: Any) -> int:
        self.blobs.append(data)
        return len(data)


class _Reader:
    def __init__(self, blobs: memoryview, from_plain: Translation | None, from_apart: Translation | None):
        self._blobs, self._from_plain, self._from_apart = blobs, from_plain, from_apart
        self._seen: dict[int, Any] = {}
        self._numbers = itertools.count()  # They come in order. Others could be chosen to collide in `_seen`.
        self._depths: dict[int, tuple[int, object]] = {}  # See `_DEEPEST`. By `id`, with the object, as in `_Writer`.
        self._bytes: dict[bytes, bytes] = {}  # Equal ones become one, or keys that share them would be slow to compare.

    def read(self, node: Any, number: int | None = None) -> Any:
        """`number` is that by which later nodes refer to this one. So may its own parts, if it is a list or a
        mapping."""

        def remember(value: Any) -> Any:
            if number is not None and not _is_copied(type(value)):
                self._seen[number] = value
            return value

        match node:
            case None | bool() | int() | float() | str():
                return node
            case ["first", int(first), contents]:
                if first != next(self._numbers):
                    raise ValueError("its shared parts are out of order")
                value = self.read(contents, first)
                if _is_copied(type(value)):
                    raise ValueError(f"a {type(value).__name__} is shared")
                self._seen[first] = value
                return value
            case ["same", int(first)]:
                return self._seen[first]
            case ["nan", size]:
                return _DOUBLE.unpack(self._blob(size))[0]
            case ["int", str(digits)]:
                return int(digits, 16)
            case ["list", *parts]:
                (value := remember([])).extend(map(self.read, parts))
                return value
            case ["tuple", *parts]:
                return tuple(map(self.read, parts))
            case ["set" | "frozenset", *parts]:
                members = list(map(self.read, parts))
                _keys.check_received(members)
                check_for_set(members)
                return _SETS[node[0]](members)
            case [_, items, attributes] if node[0] in _MAPPINGS:
                return self._set(self._fill(remember(_MAPPINGS[node[0]]()), items), attributes)
            case ["defaultdict", factory, items]:
                value = self._fill(remember(collections.defaultdict(_FACTORIES[factory])), items)
                return self._shallow(value, value.values())
            case ["deque", longest, *parts]:
                (value := remember(collections.deque(maxlen=longest))).extend(map(self.read, parts))
                return self._shallow(value, value)
            case ["bytes", size]:
                return self._bytes.setdefault(value := bytes(self._blob(size)), value)
            case ["bytearray", size]:
                return bytearray(self._blob(size))
            case ["complex", float(real), float(imaginary)]:
                return complex(real, imaginary)
            case ["range", start, stop, step]:
                return range(start, stop, step)
            case ["namespace", attributes]:
                return self._set(remember(types.SimpleNamespace()), attributes)
            case ["dtype", description]:
                return _dtype_of(description)
            case ["objects" | "fortran objects", shape, *parts]:
                value = np.fromiter(map(self.read, parts), object, len(parts))
                return self._shallow(
                    np.asarray(value.reshape(shape), order="C" if node[0] == "objects" else "F"), value
                )
            case ["array" | "fortran array", ["dtype", dtype], shape, size]:
                return array_of(bytearray(self._blob(size)), _dtype_of(dtype), shape, node[0] == "fortran array")
            case ["numpy str", str(text)]:
                return np.str_(text)
            case ["numpy bytes", size]:
                return np.bytes_(bytes(self._blob(size)))
            case ["scalar", dtype, [], size]:
                return array_of(bytearray(self._blob(size)), self.read(dtype), ())[()]
            case ["apart", description] if self._from_apart is not None:
                return self._from_apart(self.read(description))
            case ["translated", plain] if self._from_plain is not None:
                return self._from_plain(self.read(plain))
            case ["record", str(module), str(name), value, attributes]:
                if (record := _record_class(module, name)) is None:
                    raise LookupError(
                        f"this rank has imported no named tuple, dataclass or enumeration {module}.{name}"
                    )
                match self.read(value):
                    case int(bits) if issubclass(record, enum.Flag):
                        return record(bits)
                    case str(member) if issubclass(record, enum.Enum):
                        return record[member]
                    case tuple(fields) if issubclass(record, tuple):
                        return self._set(tuple.__new__(record, fields), attributes)
                    case None if not issubclass(record, enum.Enum):
                        return self._set(remember(object.__new__(record)), attributes)
        raise ValueError("it is of no known kind")

    def _shallow(self, holder: Any, parts: Any) -> Any:
        """A part that is not finished yet holds the holder, and its depth is not known."""
        nested = (
            part
            for part in parts
            if isinstance(part, (collections.deque, collections.defaultdict))
            or (isinstance(part, np.ndarray) and part.dtype.hasobject)
        )
        depth = 1 + max((self._depths.get(id(part), (_DEEPEST,))[0] for part in nested), default=0)
        if depth > _DEEPEST:
            raise ValueError("it is nested too deeply")
        self._depths[id(holder)] = depth, holder
        return holder

    def _fill(self, mapping: Any, items: Any) -> Any:
        pairs = [(self.read(key), self.read(value)) for key, value in items]
        _keys.check_received(keys := [key for key, _ in pairs])
        check_for_dict(keys)
        for key, value in pairs:
            mapping[key] = value
        return mapping

    def _set(self, holder: Any, attributes: Any) -> Any:
        for name, value in self._fill({}, attributes).items():
            if type(name) is not str:
                raise ValueError("an attribute has no name")
            if (slot := _slots_of(type(holder)).get(name)) is not None:
                slot.__set__(holder, value)
            else:
                vars(holder)[name] = value
        return holder

    def _blob(self, size: int) -> memoryview:
        if not 0 <= size <= len(self._blobs):
            raise ValueError("it is cut short")
        blob, self._blobs = self._blobs[:size], self._blobs[size:]
        return blob


def array_of(data: bytearray, dtype: Any, shape: Any, is_fortran: bool = False) -> NDArray[Any]:
    """The array with these bytes, which are always in C's order. All is from a peer. NumPy would take the bytes for
    pointers if the dtype said so."""
    is_shape = (
        type(shape) in (list, tuple)
        and len(shape) <= 64
        and all(type(length) is int and length >= 0 for length in shape)
    )
    if (
        not is_shape
        or not isinstance(dtype, np.dtype)
        or dtype.hasobject
        or math.prod(shape) * dtype.itemsize != len(data)
    ):
        raise ValueError("an array's bytes do not fit its dtype and shape")
    if not (is_fortran and data):  # Without bytes, it may have any number of elements to copy.
        return np.ndarray(shape, dtype, data)
    # Likewise, a dtype may have any number of parts.
    elements: NDArray[Any] = np.ndarray(shape, f"V{dtype.itemsize}", data)
    return np.ndarray(shape, dtype, elements.T.copy().reshape(-1).view(np.uint8).data, order="F")
