"""Checkpoints: in memory a job's data outlives its ranks and machines, and on disk the job itself."""

from __future__ import annotations

import contextlib
import os
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import numpy as np

from . import _core, _values
from ._arrays import whole_records
from ._guard import guarded, mark_as_known
from .errors import Closed, InvalidArgument, error_for
from .job import Job

# The name of the buffer that says what the others are. It also holds every value that is no array and no bytes.
_CONTENTS = ""


class Protection(NamedTuple):
    """So many machines, or else so many processes, may fail between one save or restore and the next."""

    machines: int
    ranks: int


class Restored(dict[str, Any]):
    """The values that this rank saved, by their names. It is false only if nothing was ever saved."""

    version = 0
    """As `save` returned it. The same on every rank."""
    parts = 0
    """How many ranks the job had then."""
    part = 0
    """The rank whose values these are. It is `job.rank` unless the job has shrunk since. In a job that is larger now,
    the further ranks get -1 and no values."""
    inherited: dict[int, dict[str, Any]]
    """The values of ranks that the job has lost for good. Each such rank is listed by exactly one survivor."""
    from_disk = False
    """Whether memory had no complete version, so that this is the latest on disk."""

    def __bool__(self) -> bool:
        return self.version != 0


class Checkpoint:
    """Keeps the latest version of every rank's values in the memory of `copies` other ranks, on other machines.

        checkpoint = sennit.Checkpoint(job)
        while True:
            try:
                state = checkpoint.restore() or {"step": 0, "field": np.zeros(1000)}
                ...
                checkpoint.save(step=step, field=field)
            except sennit.PeerFailed:
                job.recover()

    Saving and restoring are collectives of the whole job, and block. NumPy arrays, `bytes` and `bytearray`s are copied
    straight from their memory. Any other value must be plain data, unless every rank gives `allow_pickle`, and so lets
    the others run code in it. A job that uses several checkpoints at once gives each a `name`. With a `folder`,
    every `disk_every`-th version is also written there in the background, and a later job restores it.

    Unless the option of that name is given, it is an error to find no version in the folder (`may_start_fresh`), to
    have too few of the disks that wrote it (`may_lack_disks`), or to restore into a larger or smaller job (`may_grow`,
    `may_shrink`). Each is also a variable, such as `SENNIT_MAY_START_FRESH=1`. See sennit/checkpoint.hpp for the rules.
    """

    # `allow_pickle` takes instances of any class, and encodes long lists in C; that gain in speed was not measured. It
    # is off because loading a pickle runs whatever its sender chose. Turn it on only if every holder of the job's key,
    # and whoever can write to the folder, may run code in this process.
    # See journal/bugs/suspected-torch.md.
    def __init__(
        self,
        job: Job,
        copies: int = 1,
        *,
        name: str = "",
        allow_pickle: bool = False,
        folder: str | os.PathLike[str] | None = None,
        disk_every: int = 1,
        may_start_fresh: bool = False,
        may_lack_disks: bool = False,
        may_grow: bool = False,
        may_shrink: bool = False,
    ):
        self._job, self._allow_pickle = job, allow_pickle
        self._core = _core.Checkpoint(
            job._core, copies, name, b"" if folder is None else os.fsencode(folder), disk_every
        )
        self._core.allow(may_start_fresh, may_lack_disks, may_grow, may_shrink)
        if folder is not None:
            job._checkpoints_on_disk.add(self)

    @guarded
    def save(self, /, **values: Any) -> int:
        """Saves every rank's values as the next version, and returns its number."""
        self.begin_save(**values)
        version = self.end_save()
        if version == 0:
            raise error_for(
                "peer_restarted", "the save was given up, since another thread's `refresh` has seen a restart"
            )
        return version

    @guarded
    def begin_save(self, /, **values: Any) -> None:
        """The first half of `save`. On return the values may change, and their copies travel while you compute."""
        with _refused_on_all_ranks(self._core.begin_save):
            buffers = _buffers_to_save(values, self._allow_pickle)
        self._core.begin_save(buffers)

    @guarded
    def end_save(self) -> int:
        """Returns the version, which counts only from here, or 0 if no save was under way."""
        return self._core.end_save()

    def skip_alike(self, skips: bool = True) -> None:
        """From now on, saves do not send the arrays and bytes that are the same on all ranks."""
        self._core.skip_alike(skips)

    @guarded
    def flush(self) -> int:
        """Waits until the latest version is durable, and returns it. Every rank raises if it cannot be written."""
        return self._core.flush()

    def durable(self) -> int:
        """The latest version that this job has made durable, or 0, without waiting. Raises if the last write failed."""
        return self._core.durable()

    @guarded
    def restore(self, /, **into: Any) -> Restored:
        """The latest complete version. Arrays come back as new ones, except those that you give here under their names,
        which must be C-contiguous and of the saved dtype and shape.
        Every rank raises `DataLost` if too much has failed."""
        with _refused_on_all_ranks(self._core.restore):
            arrays = [buffer for name, value in into.items() for buffer in _buffers_of(name, whole_records(value))]
            if any(memoryview(memory).readonly for _, memory in arrays):
                raise InvalidArgument("a checkpoint cannot be restored into read-only memory")
        restored = Restored()
        restored.version, restored.parts, restored.part, inherited, restored.from_disk = self._core.restore(arrays)
        restored.inherited = {part: self._values_of(part, {}) for part in inherited}
        if restored and restored.part >= 0:
            restored.update(self._values_of(restored.part, into))
        return restored

    def close(self) -> None:
        """Waits for the disk, discards what is in memory, and frees the name. So does dropping the last reference."""
        self._core.close()

    @property
    def protection(self) -> Protection:
        """For the job as it is now. On one machine, `machines` is 0."""
        return Protection(*self._core.protection())

    def _give_up(self) -> None:
        self._job._give_up()
        if not self._job._survives:
            with contextlib.suppress(Closed):
                self._core.abort()  # It has a group of its own.

    def _values_of(self, part: int, filled: dict[str, Any]) -> dict[str, Any]:
        values, read = {}, dict(filled)

        def buffer_of(description: Any) -> Any:
            """Gives one object for all references to it. It may have been saved under several names."""
            if (
                type(description) is not tuple or type(description[0]) is not tuple
            ):  # Only tuples are as long as their bytes.
                raise ValueError("a buffer has no description")
            names, kind, *details = description
            if not names or any(type(name) is not str for name in names):
                raise ValueError("a buffer has no name")
            name = next((name for name in names if name in read), names[0])
            if name not in read:
                data = self._core.read(part, name)
                read[name] = (
                    _values.array_of(data, *details) if kind == "array" else bytes(data) if kind == "bytes" else data
                )
            return read[name]

        for name, description in _values.loads(
            self._core.read(part, _CONTENTS), self._allow_pickle, from_apart=buffer_of
        ).items():
            if type(name) is not str or type(description) is not tuple:
                raise ValueError("another rank has sent a checkpoint that cannot be read here")
            kind, *details = description
            if name in filled:
                values[name] = filled[name]
            elif kind == "object":
                values[name] = details[0]
            else:
                values[name] = buffer_of(((name,), *description))
        return values


@contextlib.contextmanager
def _refused_on_all_ranks(call: Callable[[list[tuple[str, Any]]], object]) -> Iterator[None]:
    """A rank whose values are at fault still makes the call, with a list that every rank refuses. The others would
    otherwise take its next call for this one."""
    try:
        yield
    except Exception as error:
        with contextlib.suppress(InvalidArgument):
            call([(_CONTENTS, bytearray())] * 2)
        mark_as_known(error)
        raise


def _buffers_to_save(values: dict[str, Any], allow_pickle: bool) -> list[tuple[str, Any]]:
    if _CONTENTS in values:
        raise InvalidArgument("a checkpoint's value needs a name")
    contents: dict[str, tuple[Any, ...]] = {}
    buffers: list[tuple[str, Any]] = []
    apart: dict[int, tuple[Any, ...]] = {}  # By `id`, the buffers that can change: their names, and their description.
    for name, value in values.items():
        if type(value) is np.ndarray and not value.dtype.hasobject and value.dtype.itemsize:
            contents[name] = ("array", value.dtype, value.shape, value.flags.fnc)
            buffers += _buffers_of(name, np.asarray(value, order="C"))
        elif type(value) in (bytes, bytearray, memoryview):
            contents[name] = ("bytearray" if type(value) is bytearray else "bytes",)
            buffers += _buffers_of(name, value)
        else:
            contents[name] = ("object", value)
        if contents[name][0] in ("array", "bytearray"):
            earlier_names = apart[id(value)][0] if id(value) in apart else ()
            apart[id(value)] = ((*earlier_names, name), *contents[name])
    for names, *_ in apart.values():
        if len(names) > 1:
            contents.update((name, ("object", values[name])) for name in names)
    data = _values.dumps(contents, allow_pickle, apart=apart)
    if not allow_pickle:
        # Now, while the last version is still there.
        _values.check_loadable(data, from_apart=lambda description: values[description[0][0]])
    return [(_CONTENTS, data), *buffers]


def _buffers_of(name: str, value: Any) -> list[tuple[str, Any]]:
    """An array comes with an empty buffer that is named for its dtype and shape, so that no other kind can take its
    bytes."""
    is_array = isinstance(value, np.ndarray)
    if not (value.flags if is_array else memoryview(value)).c_contiguous:
        raise InvalidArgument(f"the memory of {name!r} must be contiguous")
    name.encode()  # The core would refuse a lone surrogate on this rank alone.
    if not is_array:
        _core.start_of(value)  # And likewise a view of Python objects.
        return [(name, value)]
    return [
        (name, np.asarray(value).reshape(-1).view(np.uint8)),
        (f"{name} of {value.dtype} {value.shape}", bytearray()),
    ]
