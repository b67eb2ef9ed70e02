"""Checkpoints in memory: a job's data outlives its ranks and machines."""

from __future__ import annotations

import pickle
from typing import Any, Dict, NamedTuple

import numpy as np

from . import _core
from .errors import InvalidArgument
from .job import Job

# The name of the buffer that says what the others are. It also holds every value that is no array and no bytes.
_CONTENTS = ""


class Protection(NamedTuple):
    """So many machines, or else so many processes, may fail between one save or restore and the next."""

    machines: int
    ranks: int


class Restored(Dict[str, Any]):
    """The values that this rank saved, by their names. It is false only if nothing was ever saved."""

    version = 0
    """As `save` returned it. The same on every rank."""
    parts = 0
    """How many ranks the job had then."""
    part = 0
    """The rank whose values these are. It is `job.rank` unless the job has shrunk since."""
    inherited: dict[int, dict[str, Any]]
    """The values of ranks that the job has lost for good. Each such rank is listed by exactly one survivor."""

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
    straight from their memory. Any other value is pickled. See sennit/checkpoint.hpp for the rules.
    """

    def __init__(self, job: Job, copies: int = 1):
        self._job = job
        self._core = _core.Checkpoint(job._core, copies)

    def save(self, /, **values: Any) -> int:
        """Saves every rank's values as the next version, and returns its number."""
        self.begin_save(**values)
        return self.end_save()

    def begin_save(self, /, **values: Any) -> None:
        """The first half of `save`. On return the values may change, and their copies travel while you compute."""
        if _CONTENTS in values:
            raise InvalidArgument("a checkpoint's value needs a name")
        contents: dict[str, tuple[Any, ...]] = {}
        buffers: list[tuple[str, Any]] = []
        for name, value in values.items():
            if type(value) is np.ndarray and not value.dtype.hasobject and value.dtype.itemsize:
                contents[name] = ("array", value.dtype, value.shape)
                buffers.append((name, _bytes_of(np.ascontiguousarray(value))))
            elif type(value) in (bytes, bytearray, memoryview):
                contents[name] = ("bytes", bytearray if type(value) is bytearray else bytes)
                buffers.append((name, value))
            else:
                contents[name] = ("object", value)
        self._core.begin_save([(_CONTENTS, pickle.dumps(contents, pickle.HIGHEST_PROTOCOL)), *buffers])

    def end_save(self) -> int:
        """Returns the version, which counts only from here, or 0 if no save was under way."""
        return self._core.end_save()

    def restore(self, /, **into: Any) -> Restored:
        """The latest complete version. Arrays come back as new ones, except those that you give here under their names,
        which must be contiguous and of the saved size. Every rank raises `DataLost` if too much has failed."""
        arrays = [(name, _bytes_of(array) if isinstance(array, np.ndarray) else array) for name, array in into.items()]
        restored = Restored()
        restored.version, restored.parts, restored.part, inherited = self._core.restore(arrays)
        restored.inherited = {part: self._values_of(part, {}) for part in inherited}
        if restored:
            restored.update(self._values_of(restored.part, into))
        return restored

    @property
    def protection(self) -> Protection:
        """For the job as it is now. On one machine, `machines` is 0."""
        return Protection(*self._core.protection())

    def _values_of(self, part: int, filled: dict[str, Any]) -> dict[str, Any]:
        values = {}
        for name, (kind, *details) in pickle.loads(self._core.read(part, _CONTENTS)).items():
            if name in filled:
                values[name] = filled[name]
            elif kind == "array":
                values[name] = np.ndarray(details[1], details[0], self._core.read(part, name))
            else:
                values[name] = details[0](self._core.read(part, name)) if kind == "bytes" else details[0]
        return values


def _bytes_of(array: np.ndarray) -> np.ndarray:
    if not array.flags.c_contiguous:
        raise InvalidArgument("an array that a checkpoint is restored into must be contiguous")
    return array.reshape(-1).view(np.uint8)
