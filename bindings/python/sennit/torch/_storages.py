"""The bytes of dense tensors, as buffers of a checkpoint. Tensors that share memory share a buffer, and so come back as
views of one another. torch's own format is a pickle, which would run what its sender chose."""

from __future__ import annotations

from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np
import torch

from ._tensors import Flat

_ALIGNMENT_BYTES = 64  # That of torch's allocator. The last bits of a kernel's result can depend on its input's.
_MOST_DIMENSIONS = 64


class View(NamedTuple):
    """Where a tensor's elements lie in its storage. The offset and the strides count elements."""

    dtype: str
    offset: int
    shape: tuple[int, ...]
    strides: tuple[int, ...]

    @staticmethod
    def of(tensor: torch.Tensor) -> View:
        return View(str(tensor.dtype), tensor.storage_offset(), tuple(tensor.shape), tuple(tensor.stride()))

    def within(self, memory: torch.Tensor, first_byte: int) -> torch.Tensor:
        """The tensor in this memory, which holds the storage from that byte on."""
        dtype = vars(torch).get(self.dtype.removeprefix("torch."))
        if not isinstance(dtype, torch.dtype) or len(self.shape) > _MOST_DIMENSIONS:
            raise ValueError("another rank has sent a tensor that cannot exist")
        if 0 in self.shape:
            return torch.empty_strided(self.shape, self.strides, dtype=dtype)
        flat = torch.empty(0, dtype=dtype).set_(storage_of(memory))
        return flat.as_strided(self.shape, self.strides, self.offset - first_byte // flat.element_size())


def storage_of(tensor: Any) -> Any:
    return tensor.untyped_storage() if hasattr(tensor, "untyped_storage") else tensor.storage().untyped()


def _memory_of(storage: Any) -> torch.Tensor:
    return torch.empty(0, dtype=torch.uint8).set_(storage)


def _bytes_of(memory: torch.Tensor) -> np.ndarray[Any, Any]:
    return Flat([memory], read=True).array


def bytes_from(tensor: torch.Tensor) -> Any:
    """The memory of a contiguous tensor, as an array that keeps it alive."""
    return tensor.detach().reshape(-1).view(torch.uint8).numpy()


class StorageWriter:
    """A buffer has the span of a storage that its tensors cover. It is named for the storage's number, and the first
    byte of that span."""

    def __init__(self) -> None:
        self._spans: dict[tuple[int, int], tuple[int, Any, int, int]] = {}  # By the storage's address and size.

    def add(self, tensor: torch.Tensor, view: View) -> int:
        """Returns the number of its storage, or -1 if it has no elements."""
        if 0 in view.shape:
            return -1
        storage, size = storage_of(tensor), tensor.element_size()
        first = view.offset * size // _ALIGNMENT_BYTES * _ALIGNMENT_BYTES
        end = (view.offset + sum((length - 1) * stride for length, stride in zip(view.shape, view.strides)) + 1) * size
        if end > storage.nbytes():
            raise TypeError("a tensor of the state cannot be committed, since its storage has been freed")
        key = storage.data_ptr(), storage.nbytes()
        number, _, first_before, end_before = self._spans.get(key, (len(self._spans), None, first, end))
        self._spans[key] = number, storage, min(first, first_before), max(end, end_before)
        return number

    def buffers(self) -> dict[str, memoryview]:
        return {
            f"{number}+{first}": _bytes_of(_memory_of(storage))[first:end].data
            for number, storage, first, end in self._spans.values()
        }


class StorageReader:
    def __init__(self, buffers: Mapping[str, Any]):
        places = ((name.partition("+"), data) for name, data in buffers.items())
        self._spans = {int(number): (int(first), data) for (number, plus, first), data in places if plus}
        self._filled: set[int] = set()  # The addresses of this rank's own storages that have been used.

    def read(self, number: int, views: list[tuple[View, torch.Tensor]]) -> list[torch.Tensor]:
        """The views of one storage, each given with the tensor that it is meant for. If one of those already lies as
        its view does, its memory is used, so that views which are not in the state stay views of it."""
        if number < 0:
            return [view.within(own, 0) for view, own in views]
        first, data = self._spans[number]
        saved = torch.empty(len(data), dtype=torch.uint8)
        _bytes_of(saved)[:] = np.frombuffer(data, np.uint8)
        for view, own in views:
            storage = storage_of(own)
            if (
                View.of(own) == view
                and storage.nbytes() >= first + len(data)
                and storage.data_ptr() not in self._filled
            ):
                break
        else:
            return [view.within(saved, first) for view, _ in views]
        self._filled.add(storage.data_ptr())
        memory = _memory_of(storage)
        if not torch.equal(memory[first : first + len(data)], saved):  # A constant may lie in read-only memory.
            for view in {view for view, _ in views}:  # The bytes between their elements may be somebody else's.
                once = view._replace(shape=tuple(n if stride else 1 for n, stride in zip(view.shape, view.strides)))
                once.within(memory, 0).copy_(once.within(saved, first))
        return [view.within(memory, 0) for view, _ in views]
