"""Packs a graph of objects as plain data, and puts that back into the same objects, or into a replacement's.

The objects that a state holds at first are its *originals*. Each is known by the path on which it was first found,
which is the same in a replacement. They are restored in place, wherever they have moved since, so the program's own
names for them stay right. Tensors and plain data that come later are made anew. A model or an optimizer that comes
later must have taken the place of an original of its class, into which it is then restored.

What `train` has put into the state before its loop is *adopted* for that call. When the loop goes back to a commit,
those objects are restored in place too, so the variables of `train` stay right.
"""

from __future__ import annotations

import collections
import types
from collections.abc import Callable, Iterable, Mapping
from typing import Any, NamedTuple

import numpy as np
import torch

from .. import _keys, _values
from .._hash_tables import check_for_set
from . import _kinds as kinds
from ._frozen_sets import remake_frozen_sets_in
from ._shared_memory import Link, links_among, relinked
from ._sharing import Sharing
from ._storages import StorageReader, StorageWriter, View

_ADOPTED = "+"  # Begins the path of adopted data, which is made anew where a rank lacks it.
_MAKE_IT_EARLIER = "put it into the state before calling `survive`, or pass it to `state.restore`"
_PLAIN_CONTAINERS = list, dict, collections.deque, collections.Counter, types.SimpleNamespace, np.ndarray


class _Found(NamedTuple):
    value: Any
    path: str
    kind: kinds.Kind
    contents: Any
    is_held: bool  # Whether it lies within a model, an optimizer or another holder.
    is_lent: bool  # Whether it lies within a `state_dict`.


class Inventory:
    """`is_for_others` packs only what other ranks may start from: a model's `state_dict`, and no generator that they
    have themselves."""

    is_older = False  # Whether it walks the state as formats 1 and 2 did.

    def __init__(self, root: dict[str, Any], allow_pickle: bool, beside: Any = None, is_for_others: bool = False):
        self.allow_pickle, self._is_for_others = allow_pickle, is_for_others
        self.root, self.beside, self.first_names = root, beside, list(root)
        self._originals: dict[str, Any] = {}  # By their paths.
        self._marks: dict[str, Any] = {}  # Likewise.
        self._adopted: dict[str, Any] = {}  # Likewise.
        self._has_frozen_sets = False  # Whether a walk has met one.
        self.older: Inventory | None = None  # Reads the commit of an older format that the job has begun with.
        found = [each for each in self._walk(None) if _is_original(each)]
        self._paths = {id(each.value): each.path for each in found}
        trained = self._walk(None, [each.value for each in found if _is_trained(each.value)])
        shared = (each for each in self._walk(None, skips=_is_trained) if not each.is_lent)
        self._untrained = self._paths.keys() - {id(each.value) for each in trained} | {
            id(each.value) for each in shared
        }
        for each in found:
            self._originals[each.path], self._marks[each.path] = each.value, _mark_of(each, self._paths)

    def restores(self, value: Any) -> bool:
        """Whether that object is put back in place."""
        return id(value) in self._paths and kinds.kind_of(value) is not kinds.OPAQUE

    def holds(self, value: Any) -> bool:
        """Whether that object is part of the state now."""
        return id(value) in self._paths or any(each.value is value for each in self._walk(None))

    def objects(self) -> list[Any]:
        return [each.value for each in self._walk(None)]

    def by_path(self) -> dict[str, Any]:
        return {each.path: each.value for each in self._walk(None)}

    def path_of(self, value: Any) -> str:
        return self._paths.get(id(value), "")

    def data(self) -> dict[str, Any]:
        """The entries of the root that hold no model or other object of the program."""

        def is_data(value: Any) -> bool:
            found = Inventory({"": value}, self.allow_pickle)._walk(None)
            return not any(isinstance(each.kind, (kinds.Holder, kinds.Generator)) for each in found)

        return {name: each for name, each in self.root.items() if is_data(each) and not kinds.is_tied(each)}

    def adopt(self, packed: Any, only_trained: bool = False) -> None:
        """Adopts what is new in the state, or with a commit to go back to, as much of that as the commit names."""
        paths = self._paths_for(found := self._walk(None))
        named = None if packed is None else set(_values.loads(_values.loads(packed)[0]))
        for each in found:
            is_data = isinstance(each.kind, (kinds.Container, kinds.Dense, kinds.Generator)) and _is_original(each)
            if id(each.value) in self._paths or kinds.is_tied(each.value):
                continue
            if only_trained and not (each.is_held or _is_trained(each.value)):
                continue
            path = paths.get(id(each.value), _ADOPTED + each.path if is_data else None)
            if path and (named is None or path in named):
                self._adopted[path] = each.value

    def require_found_in(self, beginning: Mapping[str, Any], but_for: list[Any], is_anothers: bool) -> None:
        """Refuses modules and parameters that an earlier job's first state lacked, since its commit would drop them.
        It may load that state. One that came from an older commit has parameters that it does not name."""
        named = set(_values.loads(_values.loads(beginning["state"])[0]))
        spared = {id(each.value) for each in self._walk(None, but_for)}
        trained = self.originals(torch.nn.Module, torch.nn.Parameter)
        if unnamed := [path for path, each in trained.items() if path not in named and id(each) not in spared]:
            self.unpack(beginning["state"], beginning, is_anothers)
            found = self.by_path()
            for path in (each for each in unnamed if type(found.get(each)) is not type(trained[each])):
                raise TypeError(
                    f"the job that wrote the folder had no `{path}`: make it an attribute of `State` itself, or begin "
                    "in another folder"
                )

    def forget_adopted(self) -> None:
        self._adopted.clear()

    def originals(self, *classes: type) -> dict[str, Any]:
        """Those of these classes, by their paths."""
        return {path: each for path, each in self._originals.items() if isinstance(each, classes)}

    def targets(self, *classes: type) -> dict[str, Any]:
        """Like `originals`, but with the adopted objects that stand for some of those in this call."""
        return {path: self.original_at(path) for path in self.originals(*classes)}

    def pack(
        self,
        storages: StorageWriter,
        extra: Any = None,
        others: Iterable[Inventory] = (),
        check: Callable[[str, Any], None] | None = None,
        listing: list[tuple[Any, str | None]] | None = None,
    ) -> bytearray:
        """Raises `TypeError` or `ValueError` for what could not be restored. The `others` are committed with it.
        `check` is shown each object, after its path. `listing` gets each entry's object, and the path of the one that
        it is restored into."""
        found = self._walk(extra)
        _require_schedulers(found, [each for other in others for each in other._originals.values()])
        paths = self._paths_for(found)
        links = self._links(found)
        linked = {id(each) for link in links for each in link[:2]}
        listed = [each for each in found if id(each.value) in linked or self._is_listed(each, paths)]
        entries = tuple(self._entry_of(each, paths, storages) for each in listed)
        if check:
            for each in listed:
                check(each.path, each.value)
        if listing is not None:
            listing += ((each.value, paths.get(id(each.value))) for each in listed)
        apart = {id(each.value): number for number, each in enumerate(listed)}
        index = _values.dumps([paths.get(id(each.value)) for each in listed])
        data = _values.dumps((entries, extra), self.allow_pickle, kinds.to_plain, apart)
        if not self.allow_pickle:
            _values.check_loadable(data, kinds.from_plain, lambda number: listed[number].value)
        numbered = [(apart[id(view)], apart[id(owner)], *place) for view, owner, *place in links]
        for each in found if self._has_frozen_sets else ():
            if each.kind not in (kinds.OPAQUE, kinds.FOREIGN, kinds.SCRIPT):
                remake_frozen_sets_in(each.value)
        return _values.dumps((index, data, *numbered))

    def unpack(
        self,
        packed: Any,
        buffers: Mapping[str, Any],
        is_anothers: bool = False,
        only_trained: bool = False,
        made: dict[int, Any] | None = None,
        sharing: Sharing | None = None,
    ) -> Any:
        """Returns the `extra`. The entries refer to one another, so they are read again as their objects come to be.
        `only_trained` leaves the originals alone that the state also has outside models, optimizers and schedulers.
        `made` keeps the new data outside those, by their entries' numbers, for the next load of the same commit."""
        index, data, *links = _values.loads(packed)
        paths = _values.loads(index)
        adopted = set(map(id, self._adopted.values()))  # Those stand for other entries.
        kept = {at: each for at, each in (made or {}).items() if id(each) not in adopted}
        owns = [self.original_at(path) if path else kept.get(at) for at, path in enumerate(paths)]
        if sharing:
            sharing.offer(owns, self.restores)
        objects = [object() if own is None else own for own in owns]

        spared = {at for at, each in enumerate(objects) if only_trained and id(each) in self._untrained}

        def read() -> tuple[list[tuple[int, Any, Any]], Any]:
            entries, extra = _values.loads(data, self.allow_pickle, kinds.from_plain, objects.__getitem__)
            in_order = sorted(enumerate(entries), key=lambda pair: _turn_of(pair[0], pair[1][0]))
            return [(at, kinds.KINDS[kind], saved) for at, (kind, saved) in in_order if at not in spared], extra

        def make_missing(entries: list[tuple[int, Any, Any]], are_composite: bool) -> None:
            for number, kind, saved in entries:
                if isinstance(kind, kinds.Composite) == are_composite and not self._fits(owns[number], kind, saved):
                    if kind is kinds.PICKLED and object in map(type, saved[2]):  # Its arguments have been made since.
                        saved = next(each for at, _, each in read()[0] if at == number)
                    objects[number] = kind.make(saved)
                    if objects[number] is None:
                        raise TypeError(f"this rank lacks `{paths[number]}`, which the others have: {_MAKE_IT_EARLIER}")

        make_missing(entries := read()[0], are_composite=False)
        _fill([(objects[number], saved) for number, kind, saved in entries if kind is kinds.DENSE], buffers)
        _keep_read_only({number: saved for number, kind, saved in entries if kind is kinds.ARRAY}, owns, objects)
        for view, owner, *place in links:
            objects[view] = relinked(Link(objects[view], objects[owner], *place))
        if self.is_older:
            self._tie_again(objects, paths)
        if any(isinstance(kind, kinds.Composite) for _, kind, _ in entries):
            make_missing(read()[0], are_composite=True)
        entries, extra = read()
        for number, kind, saved in entries:
            self._check_set(objects[number], saved)
            if not (
                (self._is_for_others or is_anothers) and kind is kinds.GENERATOR and id(objects[number]) in self._paths
            ):
                kind.put(objects[number], saved)
        holders = [(objects[number], kind, saved) for number, kind, saved in entries if isinstance(kind, kinds.Holder)]
        for own, kind, saved in holders:
            kind.give_back(own, saved)
        for own, kind, saved in holders:
            if isinstance(own, torch.optim.Optimizer):  # A holder may have loaded it, which casts its tensors.
                kind.put(own, saved)
        if sharing:
            sharing.note(objects)
        if made is not None:
            outside = {id(each.value) for each in self._walk(None, skips=_is_program_made)}
            made.update((at, each) for at, each in enumerate(objects) if id(each) in outside)
        return extra

    def _check_set(self, value: Any, members: Any) -> None:
        """A set travels as a tuple, which `_values` does not check for members that are costly to hash."""
        if type(value) is set and not self.allow_pickle:
            _keys.check_received(list(members))
            check_for_set(list(members))

    def _links(self, found: list[_Found]) -> list[Link]:
        dense = {
            id(each.value): each
            for each in found
            if not each.is_lent
            and (each.kind is kinds.DENSE or (each.kind is kinds.ARRAY and not each.value.dtype.hasobject))
        }
        links = []
        for link in links_among([each.value for each in dense.values()], lambda value: id(value) in self._paths):
            if link.owner is None:
                raise _refusal(
                    dense[id(link.view)], "it overlaps another array. Copy it, or put the whole into the state"
                )
            links.append(link)
        return links

    def _tie_again(self, objects: list[Any], paths: list[str | None]) -> None:
        """Finds the views of parameters, which the commit does not name, by where they lie."""
        tied = {(each.data_ptr(), View.of(each)): each for each in self._originals.values() if kinds.is_tied(each)}
        for number, each in enumerate(objects):
            if tied and paths[number] is None and type(each) is torch.Tensor:
                objects[number] = tied.get((each.data_ptr(), View.of(each)), each)

    def _read(self, kind: kinds.Kind, value: Any) -> Any:
        return kind.read(value)

    def _kind_of(self, value: Any) -> kinds.Kind | None:
        if self._is_for_others and isinstance(value, torch.nn.Module):
            return kinds.HOLDER
        kind = kinds.kind_of(value)
        is_pickled = kind is kinds.OPAQUE and self.allow_pickle and kinds.is_pickled_by_value(value)
        return kinds.PICKLED if is_pickled else kind

    def original_at(self, path: str) -> Any:
        return self._adopted.get(path, self._originals.get(path))

    def _fits(self, own: Any, kind: kinds.Kind, saved: Any) -> bool:
        return own is not None and self._kind_of(own) is kind and kind.fits(own, saved) and not _has_graph(own)

    def _walk(
        self, extra: Any, only: list[Any] | None = None, skips: Callable[[Any], bool] | None = None
    ) -> list[_Found]:
        found: dict[int, _Found] = {}
        roots = (
            [(extra, "wrappers"), (self.beside, "generators"), (self.root, "state")] if only is None else [(only, "")]
        )
        unread = collections.deque((value, path, False, False) for value, path in roots)
        # Keys, and parameters in lists, come last: their order may differ elsewhere, so any other path is better.
        listed, keyed = (unread, unread) if self.is_older else (collections.deque(), collections.deque())
        while queue := unread or listed or keyed:
            value, path, is_held, is_lent = queue.pop()
            try:
                if id(value) in found or (skips and skips(value)) or (kind := self._kind_of(value)) is None:
                    self._has_frozen_sets |= type(value) is frozenset
                    continue
                contents = self._read(kind, value)
            except kinds.Refusal as reason:
                raise TypeError(f"`{path}` cannot be committed: {reason}") from None
            found[id(value)] = _Found(value, path, kind, contents, is_held, is_lent)
            if isinstance(kind, kinds.Holder):
                is_held, is_lent = True, False
                unread.append((kind.lent(contents), f"{path}.state_dict()", True, True))
            elif type(value) is set or kind is kinds.TABLE:
                keys = (key for key in value if type(key) not in kinds.LEAVES)
                keyed.extendleft((key, f"{path}.keys()[{at}]", is_held, is_lent) for at, key in enumerate(keys))
            parts = [(name, part) for name, part in kind.parts(contents) if type(part) not in kinds.LEAVES]
            if not self.is_older and type(value) in (list, tuple):
                last = {at: each for at, each in parts if isinstance(each, torch.nn.Parameter)}
                listed.extendleft((each, _joined(path, at), is_held, is_lent) for at, each in last.items())
                parts = [each for each in parts if each[0] not in last]
            unread.extend((part, _joined(path, name), is_held, is_lent) for name, part in reversed(parts))
        return list(found.values())

    def _paths_for(self, found: list[_Found]) -> dict[int, str]:
        """By an object's `id`: the path of the original that it is, or whose place it has taken."""
        paths = {id(each.value): self._paths[id(each.value)] for each in found if id(each.value) in self._paths}
        adopted = {id(each): path for path, each in self._adopted.items() if path.startswith(_ADOPTED)}
        paths |= {id(each.value): adopted[id(each.value)] for each in found if id(each.value) in adopted}
        for value, path, kind, *_ in found:
            if id(value) not in paths and type(original := self._originals.get(path)) is type(value):
                if kind is kinds.OPAQUE or (isinstance(kind, kinds.Holder) and id(original) not in paths):
                    paths[id(value)] = path
        return paths

    def _is_listed(self, found: _Found, paths: dict[int, str]) -> bool:
        """Whether it gets an entry. Anything else is written where it is referred to, and comes back as a copy."""
        if isinstance(found.kind, kinds.Container) and id(found.value) not in paths:
            has_tensors = found.kind is kinds.TABLE and any(isinstance(key, torch.Tensor) for key in found.value)
            # `train` may name it between the two loads of a commit.
            has_fixed_place = found.path in self._originals or found.path.removeprefix("state.") in self.root
            may_be_named = has_fixed_place and not found.is_held and type(found.value) in _PLAIN_CONTAINERS
            # `pickle` would call that while the object is still empty.
            has_getattr = found.kind is kinds.PICKLED and hasattr(type(found.value), "__getattr__")
            has_layout = found.kind is kinds.ARRAY and kinds.ARRAY.has_own_layout(found.value)
            return has_tensors or may_be_named or has_getattr or has_layout or type(found.value) is set
        if found.kind is kinds.OPAQUE:
            return not (self.allow_pickle and found.contents.is_picklable)
        return found.kind is not kinds.FROZEN

    def _entry_of(self, found: _Found, paths: dict[int, str], storages: StorageWriter) -> tuple[int, Any]:
        value, kind, path = found.value, found.kind, paths.get(id(found.value))
        saved = kind.saved(found.contents)
        self._check_set(value, saved)
        if kind is kinds.DENSE:
            if path is None and found.is_held and not found.is_lent and kinds.is_tied(value):
                raise _refusal(found, "it is a new view of a parameter. Make it before `survive`, or `detach` it")
            view = View.of(value)
            saved += storages.add(value, view), value.is_conj(), value.is_neg(), *view
        elif kind is kinds.SHARDED:
            saved += (value if path else self._sharded_like(found, paths),)
        elif kind is kinds.OPAQUE:
            if not (path and found.is_held and self._marks[path] == _mark_of(found, paths)):
                raise _refusal(
                    found,
                    "it is not plain data, nor a constant of a model. Give it `state_dict` and `load_state_dict`, or "
                    "its module `get_extra_state` and `set_extra_state`. To pickle it, give every rank "
                    "`allow_pickle=True`, which lets the ranks run code in each other",
                )
        elif path is None or path.startswith(_ADOPTED):
            if kind not in (kinds.SPARSE, kinds.PICKLED) and kind.make(saved) is None:
                raise _refusal(found, f"a replacement would lack it. So {_MAKE_IT_EARLIER}")
        elif self._marks[path] != _mark_of(found, paths):
            if kind is kinds.PICKLED:
                raise _refusal(found, "it has changed, and `pickle` restores it only by making another. Use plain data")
            raise _refusal(found, "a replacement would have other hooks. Prune or normalize it before `survive`")
        return kinds.KINDS.index(kind), saved

    def _sharded_like(self, found: _Found, paths: dict[int, str]) -> Any:
        tensor = found.value
        for each in self._originals.values():
            if type(each) is type(tensor) and id(each) in paths:
                if each.placements == tensor.placements and each.device_mesh == tensor.device_mesh:
                    return each
        raise _refusal(found, "no tensor that was passed to `state.restore` with it is sharded alike")


class SideInventory(Inventory):
    """Of objects beside a state. It only refers to what `is_foreign`: by the state's path, if it has one."""

    def __init__(self, root: dict[str, Any], state: Inventory, is_foreign: Callable[[Any], bool]):
        self._state, self._is_foreign = state, is_foreign
        super().__init__(root, state.allow_pickle)

    def _kind_of(self, value: Any) -> kinds.Kind | None:
        return kinds.FOREIGN if self._is_foreign(value) else kinds.kind_of(value)

    def original_at(self, path: str) -> Any:
        return self._originals.get(path, self._state._originals.get(path))

    def _paths_for(self, found: list[_Found]) -> dict[int, str]:
        known = self._state._paths
        return {
            id(each.value): known[id(each.value)] for each in found if id(each.value) in known
        } | super()._paths_for(found)

    def _is_listed(self, found: _Found, paths: dict[int, str]) -> bool:
        if found.kind is kinds.FOREIGN:
            return id(found.value) in paths or not self.allow_pickle
        return super()._is_listed(found, paths)

    def _entry_of(self, found: _Found, paths: dict[int, str], storages: StorageWriter) -> tuple[int, Any]:
        if found.kind is kinds.FOREIGN and id(found.value) in paths:
            return kinds.KINDS.index(kinds.FOREIGN), None
        return super()._entry_of(found, paths, storages)


class _Copier(Inventory):
    """A `defaultdict` whose factory only the program has becomes a `dict`."""

    def _read(self, kind: kinds.Kind, value: Any) -> Any:
        lacks_factory = type(value) is collections.defaultdict and kind.make(kind.saved(value)) is None
        return dict(value) if lacks_factory else kind.read(value)

    def _is_listed(self, found: _Found, paths: dict[int, str]) -> bool:
        return type(found.value) is collections.defaultdict or super()._is_listed(found, paths)


def copy_of(data: Any, allow_pickle: bool) -> Any:
    """A deep copy, made as a replacement would. `copy.deepcopy` fails on some objects that commits can hold."""
    copier = _Copier({}, allow_pickle)
    copier.root["lost_ranks"] = data
    packed = copier.pack(storages := StorageWriter())
    copier.unpack(packed, storages.buffers())
    return copier.root["lost_ranks"]


def _joined(path: str, name: Any) -> str:
    return f"{path}.{name}" if type(name) is str and name.isidentifier() else f"{path}[{name!r}]"


def _refusal(found: _Found, reason: str) -> TypeError:
    return TypeError(f"the {type(found.value).__name__} at `{found.path}` cannot be committed: {reason}")


def _require_schedulers(found: list[_Found], others: list[Any]) -> None:
    """A scheduler is easily forgotten, but leaves a mark on its optimizer's `step`."""
    objects = (*(each.value for each in found if each.kind is kinds.HOLDER), *others)
    scheduled = {id(vars(each).get("optimizer")) for each in objects if isinstance(each, kinds.SCHEDULER)}
    for each in found:
        if isinstance(each.value, torch.optim.Optimizer) and id(each.value) not in scheduled:
            if kinds.is_scheduled(each.value.step):
                raise _refusal(each, f"its scheduler is missing. So {_MAKE_IT_EARLIER}")


def _turn_of(number: int, kind: int) -> tuple[int, int]:
    """As in a pickle, an object gets its state after its parts have got theirs."""
    return int(kind), -number if kinds.KINDS[kind] is kinds.PICKLED else number


def _is_trained(value: Any) -> bool:
    classes = torch.nn.Module, torch.nn.Parameter, torch.optim.Optimizer, kinds.SCHEDULER
    return isinstance(value, classes) or (isinstance(value, torch.Tensor) and value.requires_grad)


def _is_program_made(value: Any) -> bool:
    return hasattr(type(value), "load_state_dict")


def _has_graph(value: Any) -> bool:
    return isinstance(value, torch.Tensor) and not value.is_leaf and not kinds.is_tied(value)


def _is_original(found: _Found) -> bool:
    if isinstance(found.kind, (kinds.Container, kinds.Tensor)) and not isinstance(found.value, torch.nn.Parameter):
        return not found.is_lent and not _has_graph(found.value)
    return found.kind is not kinds.FROZEN


def _mark_of(found: _Found, paths: dict[int, str]) -> Any:
    parts = found.contents.parts if found.kind is kinds.OPAQUE else ()
    # A part that is no original cannot be put back into it, and so is never the same.
    return found.kind.mark(found.value, found.contents), [paths.get(id(part)) or object() for part in parts]


def _keep_read_only(arrays: dict[int, Any], owns: list[Any], objects: list[Any]) -> None:
    """A read-only array cannot be filled. It stays if it is a constant, or a view of something that is restored."""
    if read_only := [at for at in arrays if type(owns[at]) is np.ndarray and not owns[at].flags.writeable]:
        for number, saved in arrays.items():
            kinds.ARRAY.fill(objects[number], saved)
        for number in read_only:
            if kinds.ARRAY.is_unchanged(owns[number], arrays[number]):
                objects[number] = owns[number]


def _fill(tensors: list[tuple[torch.Tensor, Any]], buffers: Mapping[str, Any]) -> None:
    """Gives dense tensors the elements that their entries describe."""
    storages, groups = StorageReader(buffers), collections.defaultdict(list)
    for own, (_, _, _, _, storage, is_conj, is_neg, *view) in tensors:
        groups[storage].append((View(*view), own, is_conj, is_neg))
    for storage, group in groups.items():
        for (_, own, is_conj, is_neg), data in zip(group, storages.read(storage, [each[:2] for each in group])):
            if kinds.is_tied(own) and own.data_ptr() == data.data_ptr():
                continue
            data = torch._neg_view(data) if is_neg else data
            own.data = data.conj() if is_conj else data
