"""Packs a graph of objects as plain data, and puts that back into the same objects, or into a replacement's.

The objects that a state holds at first are its *originals*. Each is known by the path on which it was first found,
which is the same in a replacement. They are restored in place, wherever they have moved since, so the program's own
names for them stay right. What `train` has put into the state before its loop is *adopted*, and so is restored in place
too. It is known by its path as the loop begins, which is the same in every call.

Tensors and plain data that a round adds are made anew. A round may add no model and no optimizer. Any other object with
`load_state_dict` must have taken the place of an original of its class, into which it is then restored.
"""

from __future__ import annotations

import collections
from collections.abc import Callable, Collection, Iterable, Mapping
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
_REPLACED = """a round of the loop has put it in the place of another, whose parts and hooks a failure would mix up \
with its own. Keep the first one, and write `{}.load_state_dict(new.state_dict())`"""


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
        self.adopted: dict[str, Any] = {}  # Likewise, until the next call of `train`.
        self._has_frozen_sets = False  # Whether a walk has met one.
        self.older: Inventory | None = None  # Reads the commit of an older format that the job has begun with.
        found = [each for each in self._walk(None) if _is_original(each)]
        self._paths = {id(each.value): each.path for each in found}
        for each in found:
            self._originals[each.path], self._marks[each.path] = each.value, _mark_of(each, self._paths)

    def restores(self, value: Any) -> bool:
        """Whether that object is put back in place."""
        return id(value) in self._paths and kinds.kind_of(value) is not kinds.OPAQUE

    def knows(self, value: Any) -> bool:
        """Whether it is an original, or adopted."""
        return id(value) in self._paths or any(each is value for each in self.adopted.values())

    def holds(self, value: Any) -> bool:
        """Whether that object is part of the state now."""
        return id(value) in self._paths or any(each.value is value for each in self._walk(None))

    def objects(self) -> list[Any]:
        return [each.value for each in self._walk(None)]

    def unnamed(self) -> list[Any]:
        """Those that would be originals, had the state held them at first."""
        return [each.value for each in self._walk(None) if _is_original(each) and id(each.value) not in self._paths]

    def data_in(self, value: Any) -> list[Any]:
        """Its parts that can change in place, or have such parts. It looks into no model or other holder."""
        found = (each for each in self._walk(None, [value])[1:] if not each.is_held and each.kind is not kinds.OPAQUE)
        return [each.value for each in found if each.kind is not kinds.FROZEN or each.kind.parts(each.contents)]

    def by_path(self) -> dict[str, Any]:
        return {each.path: each.value for each in self._walk(None)}

    def path_of(self, value: Any) -> str:
        return self._paths.get(id(value), "")

    def adopt(self) -> None:
        """Call as the loop begins."""
        paths = self._paths_for(found := self._walk(None), may_replace=True)
        for each in found:
            is_data = isinstance(each.kind, (kinds.Container, kinds.Dense, kinds.Generator)) and _is_original(each)
            if id(each.value) not in self._paths and not kinds.is_tied(each.value):
                if path := paths.get(id(each.value), _ADOPTED + each.path if is_data else None):
                    self.adopted[path] = each.value

    def names(self) -> dict[str, str]:
        """For the path on which each original or adopted object is now, the one by which commits know it."""
        paths = self._paths_for(found := self._walk(None))
        return {each.path: paths[id(each.value)] for each in found if id(each.value) in paths}

    def require_found_in(self, beginning: Mapping[str, Any], but_for: list[Any]) -> None:
        """Follows a load of an earlier job's first state, and refuses the modules and parameters that this has dropped.
        One that came from an older commit has parameters that it does not name."""
        named = set(_values.loads(_values.loads(beginning["state"])[0]))
        spared, found = {id(each.value) for each in self._walk(None, but_for)}, self.by_path()
        for path, each in self.originals(torch.nn.Module, torch.nn.Parameter).items():
            if path not in named and id(each) not in spared and type(found.get(path)) is not type(each):
                raise TypeError(
                    f"the job that wrote the folder had no `{path}`: make it an attribute of `State` itself, or begin "
                    "in another folder"
                )

    def originals(self, *classes: type) -> dict[str, Any]:
        """Those of these classes, by their paths."""
        return {path: each for path, each in self._originals.items() if isinstance(each, classes)}

    def pack(
        self,
        storages: StorageWriter,
        extra: Any = None,
        others: Iterable[Inventory] = (),
        check: Callable[[str, Any], None] | None = None,
        listing: list[tuple[Any, str | None]] | None = None,
        renamed: Mapping[int, str] | None = None,
    ) -> bytearray:
        """Raises `TypeError` or `ValueError` for what could not be restored. The `others` are committed with it.
        `check` is shown each object, after its path. `listing` gets each entry's object, and the path of the one that
        it is restored into. `renamed` has such paths for further objects, by their `id`."""
        found = self._walk(extra)
        _require_schedulers(found, [each for other in others for each in other._originals.values()])
        paths = {**self._paths_for(found), **(renamed or {})}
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
        keeps: Collection[str] = (),
        sharing: Sharing | None = None,
    ) -> Any:
        """Returns the `extra`. The entries refer to one another, so they are read again as their objects come to be.
        It `keeps` those entries of the root as they are, but for what others hold too."""
        index, data, *links = _values.loads(packed)
        paths = _values.loads(index)
        owns = [self.original_at(path) if path else None for path in paths]
        if sharing:
            sharing.offer(owns, self.restores)
        objects = [object() if own is None else own for own in owns]
        kept = {name: self.root[name] for name in keeps if name in self.root}
        only_kept = self._held_only_by(kept) if kept else set()
        spared = {at for at, each in enumerate(objects) if id(each) in only_kept}

        def read() -> tuple[list[tuple[int, Any, Any]], Any]:
            entries, extra = _values.loads(data, self.allow_pickle, kinds.from_plain, objects.__getitem__)
            in_order = sorted(enumerate(entries), key=lambda pair: _turn_of(pair[0], pair[1][0]))
            wanted = ((at, kinds.KINDS[kind], saved) for at, (kind, saved) in in_order if at not in spared)
            return [each for each in wanted if self._loads(objects[each[0]], *each[1:])], extra

        def make_missing(entries: list[tuple[int, Any, Any]], are_composite: bool) -> None:
            for number, kind, saved in entries:
                if isinstance(kind, kinds.Composite) == are_composite and not self._fits(owns[number], kind, saved):
                    if kind is kinds.PICKLED and object in map(type, saved[2]):  # Its arguments have been made since.
                        saved = next(each for at, _, each in read()[0] if at == number)
                    objects[number] = self._make(kind, saved)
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
            sharing.of_state = objects
        for name in keeps:
            self.root.update({name: kept[name]}) if name in kept else self.root.pop(name, None)
        return extra

    def _loads(self, own: Any, kind: kinds.Kind, saved: Any) -> bool:
        return True

    def _make(self, kind: kinds.Kind, saved: Any) -> Any:
        return kind.make(saved)

    def _held_only_by(self, entries: dict[str, Any]) -> set[int]:
        others = [self.beside, *(each for name, each in self.root.items() if name not in entries)]
        own, shared = self._walk(None, list(entries.values())), self._walk(None, others)
        return {id(each.value) for each in own} - {id(each.value) for each in shared}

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
        return self.adopted.get(path, self._originals.get(path))

    def _fits(self, own: Any, kind: kinds.Kind, saved: Any) -> bool:
        return own is not None and self._kind_of(own) is kind and kind.fits(own, saved) and not _has_graph(own)

    def _walk(self, extra: Any, only: list[Any] | None = None) -> list[_Found]:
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
                if id(value) in found or (kind := self._kind_of(value)) is None:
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

    def _paths_for(self, found: list[_Found], may_replace: bool = False) -> dict[int, str]:
        """By an object's `id`: the path of the original that it is, or whose place it has taken. `may_replace` allows
        that to models and optimizers too."""
        known = {key: path for key, path in self._paths.items() if path not in self.adopted}
        known |= {id(each): path for path, each in self.adopted.items()}
        paths = {id(each.value): known[id(each.value)] for each in found if id(each.value) in known}
        for value, path, kind, *_ in found:
            if id(value) not in paths and type(first := self.original_at(path)) is type(value):
                may_follow = isinstance(kind, kinds.Holder) and (may_replace or not isinstance(value, kinds.OWNERS))
                if kind is kinds.OPAQUE or (may_follow and id(first) not in paths):
                    paths[id(value)] = path
        return paths

    def _is_listed(self, found: _Found, paths: dict[int, str]) -> bool:
        """Whether it gets an entry. Anything else is written where it is referred to, and comes back as a copy."""
        if isinstance(found.kind, kinds.Container) and id(found.value) not in paths:
            has_tensors = found.kind is kinds.TABLE and any(isinstance(key, torch.Tensor) for key in found.value)
            # `pickle` would call that while the object is still empty.
            has_getattr = found.kind is kinds.PICKLED and hasattr(type(found.value), "__getattr__")
            has_layout = found.kind is kinds.ARRAY and kinds.ARRAY.has_own_layout(found.value)
            return has_tensors or has_getattr or has_layout or type(found.value) is set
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
        elif path is None and isinstance(value, kinds.OWNERS) and type(self._originals.get(found.path)) is type(value):
            raise _refusal(found, _REPLACED.format(found.path.replace("._modules.", ".")))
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

    def _paths_for(self, found: list[_Found], may_replace: bool = False) -> dict[int, str]:
        shared = {id(each.value): path for each in found if (path := self._state.path_of(each.value))}
        return shared | super()._paths_for(found)

    def _is_listed(self, found: _Found, paths: dict[int, str]) -> bool:
        if found.kind is kinds.FOREIGN:
            return id(found.value) in paths or not self.allow_pickle
        return super()._is_listed(found, paths)

    def _entry_of(self, found: _Found, paths: dict[int, str], storages: StorageWriter) -> tuple[int, Any]:
        if found.kind is kinds.FOREIGN and id(found.value) in paths:
            return kinds.KINDS.index(kinds.FOREIGN), None
        return super()._entry_of(found, paths, storages)


class Absent:
    """In a copy of a commit, it stands for an object that only the program can make."""

    saved: Any = None

    def state_dict(self) -> Any:
        if self.saved is None:
            raise TypeError("a model, an optimizer or a constant gets its committed values only as the loop begins")
        return self.saved[0]


class _Copy(Inventory):
    """Loads a commit into new objects. A `defaultdict` whose factory only the program has becomes a `dict`."""

    def __init__(self, allow_pickle: bool):
        super().__init__({}, allow_pickle)
        self._absent: dict[str, Absent] = collections.defaultdict(Absent)

    def original_at(self, path: str) -> Any:
        return self.root if path == "state" else self._absent[path]

    def _fits(self, own: Any, kind: kinds.Kind, saved: Any) -> bool:
        return own is self.root

    def _loads(self, own: Any, kind: kinds.Kind, saved: Any) -> bool:
        if kind is kinds.HOLDER:
            own.saved = saved[1]
        if kind is kinds.GENERATOR:
            return kind.make(saved) is not None
        return not isinstance(kind, (kinds.Holder, kinds.Opaque, kinds.Sharded))

    def _make(self, kind: kinds.Kind, saved: Any) -> Any:
        return {} if kind is kinds.TABLE and saved[0] is None else kind.make(saved)


def copy_of(commit: Mapping[str, Any], name: str, allow_pickle: bool) -> dict[str, Any]:
    """The root of the inventory that a commit has under that name. No object of the program is touched."""
    (copy := _Copy(allow_pickle)).unpack(commit[name], commit)
    return copy.root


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
            if hasattr(each.value.step, "_wrapped_by_lr_sched") or hasattr(each.value.step, "_with_counter"):
                raise _refusal(each, f"its scheduler is missing. So {_MAKE_IT_EARLIER}")


def _turn_of(number: int, kind: int) -> tuple[int, int]:
    """As in a pickle, an object gets its state after its parts have got theirs."""
    return int(kind), -number if kinds.KINDS[kind] is kinds.PICKLED else number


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
