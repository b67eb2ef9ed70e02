"""Python values as bytes for a peer, in a form that holds only data. Loading a pickle would run whatever its sender chose.

The form is a JSON document, followed by the bytes of its arrays. Whatever is not a JSON scalar is a list that begins
with its kind. A class is named only for a named tuple, a dataclass or an enumeration. It must have been imported
already, and neither its `__init__` nor its `__setstate__` is called.
"""

from __future__ import annotations

import collections
import dataclasses
import enum
import functools
import gc
import io
import itertools
import json
import math
import pickle
import re
import struct
import sys
import types
from typing import Any, Callable

import numpy as np

from ._hash_tables import check_for_dict, check_for_set

_PLAIN, _PICKLED = b"d", b"p"
_HEADER = struct.Struct("<cQ")  # The form, and the length of the document.

_SCALARS = (type(None), bool, float, str)
_SETS: dict[str, Any] = {kind.__name__: kind for kind in (set, frozenset)}
_MAPPINGS: dict[str, Any] = {kind.__name__: kind for kind in (dict, collections.OrderedDict, collections.Counter)}
_FACTORIES: dict[str, Any] = {kind.__name__: kind for kind in (list, dict, set, int, float)}
_SIMPLE_DTYPE = re.compile(r"\|O|[<>|][biufcSUV][0-9]+|[<>][mM]8(\[([1-9][0-9]*)?[A-Za-z]+\])?")
# Python frees a deque, a `defaultdict` or an array of objects by recursion in C. So only so many may lie directly in one another.
_DEEPEST = 16
# Loading a level of a value takes up to 6 frames. The rest of Python's limit is left for the caller of `loads`.
_FRAMES_PER_LEVEL = 8
# A reference takes a few bytes, and so may cost only so much to hash. See `_is_small`.
_MOST_PARTS_IN_KEY = 100
_DOUBLE = struct.Struct("<d")
_PICKLE_IT = "To pickle it, give every rank `allow_pickle=True`, which lets the ranks run code in each other"

Translation = Callable[[Any], Any]


def dumps(value: object, allow_pickle: bool = False, to_plain: Translation | None = None, apart: dict[int, Any] | None = None) -> bytearray:
    """`to_plain` gives plain data in place of a value of another type, or else `None`. Raises `TypeError` for the rest.
    `apart` has, by their `id`s, the arrays and `bytearray`s that travel by themselves, and what to write in their places."""
    if allow_pickle:
        return bytearray(_PICKLED) + (_pickled(value, apart) if apart else pickle.dumps(value, pickle.HIGHEST_PROTOCOL))
    writer = _Writer(to_plain, apart or {})
    document = json.dumps(writer.write(value), separators=(",", ":"), ensure_ascii=False).encode("utf-8", "surrogatepass")
    return bytearray().join([_HEADER.pack(_PLAIN, len(document)), document, *writer.blobs])


def loads(data: Any, allow_pickle: bool = False, from_plain: Translation | None = None, from_apart: Translation | None = None) -> Any:
    """`from_plain` undoes `to_plain`, and `from_apart` undoes `apart`. Bytes after the value are ignored. Raises `ValueError`, which is none of the
    library's errors, since the other ranks know nothing of it."""
    view = memoryview(data)
    if view[:1] == _PICKLED:
        if not allow_pickle:
            raise ValueError("another rank has sent a pickle: give every rank the same `allow_pickle`")
        return _unpickled(view[1:], from_apart) if from_apart else pickle.loads(view[1:])
    try:
        end = _HEADER.size + _HEADER.unpack_from(view)[1]
        return _Reader(view[end:], from_plain, from_apart, end).read(json.loads(bytes(view[_HEADER.size:end])))
    except (ValueError, TypeError, LookupError, AttributeError, ArithmeticError, RuntimeError, SyntaxError,
            SystemError, struct.error) as error:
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


def _unpickled(data: memoryview, from_apart: Translation) -> Any:
    class Unpickler(pickle.Unpickler):
        def persistent_load(self, description: Any) -> Any:
            return from_apart(description)

    return Unpickler(io.BytesIO(data)).load()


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


def _is_slow_to_hash(kind: Any) -> bool:
    """Or to compare. No key may refer back to a large one, since a few bytes could then make one that takes for ever."""
    return issubclass(kind, (tuple, frozenset, int, str, range, np.flexible, np.dtype)) or \
        (dataclasses.is_dataclass(kind) and kind.__hash__ not in (None, object.__hash__))


def _is_copied(kind: Any) -> bool:
    """Whether it is written anew for each reference, so that it can be in any key. What can change must stay one object."""
    parameters = getattr(kind, "__dataclass_params__", None)
    return _is_slow_to_hash(kind) and (parameters is None or parameters.frozen)


def _description_of(dtype: Any) -> Any:
    if dtype.names is not None:
        fields = [(name, *dtype.fields[name]) for name in dtype.names]
        return ["aligned" if dtype.isalignedstruct else "fields", dtype.itemsize,
                *([name, _description_of(part), *place] for name, part, *place in fields)]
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
                return np.dtype({"names": [field[0] for field in fields], "formats": parts, "offsets": offsets, "itemsize": size,
                                 "titles": [field[3] if len(field) > 3 else None for field in fields]}, layout == "aligned")
    raise ValueError("a dtype is not possible")


def _find_slots(kind: type) -> dict[str, Any]:
    """Without those that a subclass hides, as by a field's new default."""
    return {name: slot for base in kind.__mro__ if "__slots__" in vars(base)
            for name, slot in vars(base).items() if isinstance(slot, types.MemberDescriptorType) and getattr(kind, name, None) is slot}


_slots_of: Callable[[type], dict[str, Any]] = functools.lru_cache(_find_slots)  # mypy takes no class for hashable.


def _fields_of(record: Any) -> dict[str, Any]:
    names = [field.name for field in dataclasses.fields(record)] if dataclasses.is_dataclass(record) else []
    names += [name for name in _slots_of(type(record)) if hasattr(record, name)]
    return {**{name: getattr(record, name) for name in names}, **getattr(record, "__dict__", {})}


def _is_small(record: Any) -> bool:
    """Each part counts as often as it is referred to, and so does each 64 bytes of a string or a number."""
    parts, count = [record], 0
    while parts and count + len(parts) <= _MOST_PARTS_IN_KEY:
        part = parts.pop()
        count += 1
        if type(part) in (str, bytes):
            count += len(part) // 64
        elif type(part) is int:
            count += part.bit_length() // 512
        elif isinstance(part, (tuple, list, set, frozenset, dict)):
            parts += part.items() if isinstance(part, dict) else part
        elif dataclasses.is_dataclass(part):
            parts += _fields_of(part).values()
        elif type(part) not in _SCALARS and not isinstance(part, (enum.Enum, np.number)):
            return False
    return count + len(parts) <= _MOST_PARTS_IN_KEY


def _compared_parts_of(value: Any) -> list[Any]:
    """A record on a cycle may not have its fields yet."""
    fields = dataclasses.fields(value) if dataclasses.is_dataclass(value) else ()
    if all(field.compare for field in fields):
        return [part for part in gc.get_referents(value) if not isinstance(part, type)]
    return [getattr(value, field.name, None) for field in fields if field.compare]


def _cost_of_comparing(keys: list[Any], mapping: Any, most: int) -> int:
    """Counts as `_is_small` does, all that `==` may come to, until that is more than `most`.

    The `mapping` that the keys are to go into is too much, since it would grow between the comparisons.
    NumPy unpacks a range that it is compared with."""
    parts, count, has_numpy = list(keys), 0, False
    ranges: list[range] = []
    while parts and count + len(parts) <= most:
        part = parts.pop()
        if mapping is not None and part is mapping:
            return most + 1
        count += 1 + (part.nbytes if isinstance(part, np.ndarray) else sys.getsizeof(part)) // 64
        if isinstance(part, dict):
            parts += itertools.chain(part, part.values())
        elif isinstance(part, np.ndarray) and part.dtype == object:
            parts += part.flat
        elif isinstance(part, (np.generic, np.dtype)):
            has_numpy = True
        elif type(part) is range:
            ranges.append(part)
        elif type(part).__eq__ is not object.__eq__:
            parts += _compared_parts_of(part)
    return count + len(parts) + (sum(map(len, ranges)) if has_numpy else 0)


class _Writer:
    def __init__(self, to_plain: Translation | None, apart: dict[int, Any]):
        self.blobs: list[Any] = []
        self._to_plain, self._apart = to_plain, apart
        self._seen: dict[int, tuple[int, object]] = {}  # By `id`: its number, and the object, so that the `id` stays its own.
        self._levels_left = sys.getrecursionlimit() // _FRAMES_PER_LEVEL
        self._open_keys = 0  # How many keys, or members of sets, the present value lies in.

    def write(self, value: Any) -> Any:
        kind = type(value)
        if kind in _SCALARS:  # JSON would make one object of all NaNs, and so one key.
            return value if value == value else ["nan", self._blob(_DOUBLE.pack(value))]
        if kind is int:
            return value if value.bit_length() <= 64 else ["int", hex(value)]
        if id(value) in self._seen:
            if self._open_keys and _is_slow_to_hash(kind) and not _is_small(value):
                raise TypeError(f"a {kind.__qualname__} that is in a key or a set, and also elsewhere, is plain data only if it "
                                f"is small or frozen, or has no `__hash__` of its own. {_PICKLE_IT}")
            return ["same", self._seen[id(value)][0]]
        if self._levels_left == 0:
            raise ValueError("a value is nested too deeply to be loaded again: flatten it, or raise `sys.setrecursionlimit` on every rank")
        self._levels_left -= 1
        if _is_copied(kind):
            node = self._contents_of(value)
        else:
            number = len(self._seen)
            self._seen[id(value)] = number, value
            node = ["first", number, self._contents_of(value)]
        self._levels_left += 1
        return node

    def _write_key(self, key: Any) -> Any:
        self._open_keys += 1
        node = self.write(key)
        self._open_keys -= 1
        return node

    def _contents_of(self, value: Any) -> list[Any]:
        kind = type(value)
        if id(value) in self._apart:
            return ["apart", self.write(self._apart[id(value)])]
        if kind in (list, tuple):
            return [kind.__name__, *map(self.write, value)]
        if kind in _SETS.values():
            return [kind.__name__, *map(self._write_key, value)]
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
        if (kind is np.ndarray or isinstance(value, np.generic)) and not value.dtype.hasobject:
            array = np.asarray(value, order="C")
            return ["scalar" if kind is not np.ndarray else "fortran array" if value.flags.fnc else "array", self.write(array.dtype),
                    array.shape, self._blob(array.reshape(-1).view(np.uint8).data if array.nbytes else b"")]
        if self._to_plain is not None and (plain := self._to_plain(value)) is not None:
            return ["translated", self.write(plain)]
        if _record_class(kind.__module__, kind.__qualname__) is kind:
            if isinstance(value, enum.Enum):
                return ["record", kind.__module__, kind.__qualname__,
                        self.write(value.value if isinstance(value, enum.Flag) else value.name), []]
            return ["record", kind.__module__, kind.__qualname__, self.write(tuple(value) if isinstance(value, tuple) else None),
                    self._items_of(_fields_of(value))]
        raise TypeError(f"a {kind.__qualname__} is not plain data, such as numbers, strings, arrays and containers of them. {_PICKLE_IT}")

    def _items_of(self, mapping: Any) -> list[Any]:
        return [[self._write_key(key), self.write(value)] for key, value in mapping.items()]

    def _blob(self, data: Any) -> int:
        self.blobs.append(data)
        return len(data)


class _Reader:
    def __init__(self, blobs: memoryview, from_plain: Translation | None, from_apart: Translation | None, document_size: int):
        self._blobs, self._from_plain, self._from_apart = blobs, from_plain, from_apart
        self._seen: dict[int, Any] = {}
        self._numbers = itertools.count()  # They come in order. Others could be chosen to collide in `_seen`.
        self._depths: dict[int, tuple[int, object]] = {}  # See `_DEEPEST`. By `id`, with the object, as in `_Writer`.
        self._bytes: dict[bytes, bytes] = {}  # Equal ones become one, or keys that share them would be slow to compare.
        self._open_keys = 0  # As in `_Writer`.
        self._unbounded = 0  # How many parts have been read whose bytes do not bound the cost of a comparison.
        self._parts_to_compare = document_size + len(blobs) // 64  # See `_check_comparisons`.

    def read(self, node: Any, number: int | None = None) -> Any:
        """`number` is that by which later nodes refer to this one. So may its own parts, if it is a list or a mapping."""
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
                value = self._seen[first]
                self._note_unbounded()
                if self._open_keys and _is_slow_to_hash(type(value)) and not _is_small(value):
                    raise ValueError(f"a large {type(value).__name__} is shared with a key")
                return value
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
                to_check: list[Any] = []
                members = [self._read_key(part, to_check) for part in parts]
                self._check_comparisons(to_check)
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
                self._note_unbounded()
                return range(start, stop, step)
            case ["namespace", attributes]:
                return self._set(remember(types.SimpleNamespace()), attributes)
            case ["dtype", description]:
                self._note_unbounded()
                return _dtype_of(description)
            case ["objects" | "fortran objects", shape, *parts]:
                value = np.fromiter(map(self.read, parts), object, len(parts))
                return self._shallow(np.asarray(value.reshape(shape), order="C" if node[0] == "objects" else "F"), value)
            case ["array" | "fortran array", ["dtype", dtype], shape, size]:
                return array_of(bytearray(self._blob(size)), _dtype_of(dtype), shape, node[0] == "fortran array")
            case ["scalar", dtype, [], size]:
                return array_of(bytearray(self._blob(size)), self.read(dtype), ())[()]
            case ["apart", description] if self._from_apart is not None:
                self._unbounded += 1
                return self._from_apart(self.read(description))
            case ["translated", plain] if self._from_plain is not None:
                return self._from_plain(self.read(plain))
            case ["record", str(module), str(name), value, attributes]:
                if (record := _record_class(module, name)) is None:
                    raise LookupError(f"this rank has imported no named tuple, dataclass or enumeration {module}.{name}")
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

    def _note_unbounded(self) -> None:
        """A reference or a range may be far larger than its bytes. A dtype, or its scalar, unpacks what it is compared with."""
        self._unbounded += 1
        self._parts_to_compare += _MOST_PARTS_IN_KEY

    def _read_key(self, node: Any, to_check: list[Any]) -> Any:
        """Adds it to `to_check` if its bytes do not bound the cost of comparing it."""
        unbounded = self._unbounded
        self._open_keys += 1
        key = self.read(node)
        self._open_keys -= 1
        if self._unbounded != unbounded:
            to_check.append(key)
        return key

    def _check_comparisons(self, keys: list[Any], mapping: Any = None) -> None:
        """Keys with one hash are compared, also by the lists and other shared parts that a dataclass leaves out of its hash.

        All such keys together may be only as large as the data, and a small value for each unbounded part."""
        for _, group in itertools.groupby(sorted(keys, key=hash), hash):
            if len(colliding := list(group)) > 1:
                self._parts_to_compare -= _cost_of_comparing(colliding, mapping, self._parts_to_compare)
                if self._parts_to_compare < 0:
                    raise ValueError("keys with the same hash share too much to be compared")

    def _shallow(self, holder: Any, parts: Any) -> Any:
        """A part that is not finished yet holds the holder, and its depth is not known."""
        nested = (part for part in parts if isinstance(part, (collections.deque, collections.defaultdict)) or
                  (isinstance(part, np.ndarray) and part.dtype.hasobject))
        depth = 1 + max((self._depths.get(id(part), (_DEEPEST,))[0] for part in nested), default=0)
        if depth > _DEEPEST:
            raise ValueError("it is nested too deeply")
        self._depths[id(holder)] = depth, holder
        return holder

    def _fill(self, mapping: Any, items: Any) -> Any:
        to_check: list[Any] = []
        pairs = [(self._read_key(key, to_check), self.read(value)) for key, value in items]
        self._check_comparisons(to_check, mapping)
        check_for_dict([key for key, _ in pairs])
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


def array_of(data: bytearray, dtype: Any, shape: Any, is_fortran: bool = False) -> np.ndarray:
    """The array with these bytes, which are always in C's order. All is from a peer. NumPy would take the bytes for pointers if the dtype said so."""
    is_shape = type(shape) in (list, tuple) and len(shape) <= 64 and all(type(length) is int and length >= 0 for length in shape)
    if not is_shape or not isinstance(dtype, np.dtype) or dtype.hasobject or math.prod(shape) * dtype.itemsize != len(data):
        raise ValueError("an array's bytes do not fit its dtype and shape")
    if not (is_fortran and data):  # Without bytes, it may have any number of elements to copy.
        return np.ndarray(shape, dtype, data)
    elements: np.ndarray = np.ndarray(shape, f"V{dtype.itemsize}", data)  # Likewise, a dtype may have any number of parts.
    return np.ndarray(shape, dtype, elements.T.copy().reshape(-1).view(np.uint8).data, order="F")
