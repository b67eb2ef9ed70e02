"""Tensors as the flat arrays that Sennit moves. One contiguous tensor is used where it is, and anything else is copied."""

from __future__ import annotations

from typing import Sequence

import numpy as np
import torch

from .._collective import bfloat16
from ..errors import error_for

DTYPES = {getattr(torch, name): np.dtype(name) for name in
          "bool uint8 int8 int16 int32 int64 float16 float32 float64 complex64 complex128".split()}
DTYPES[torch.bfloat16] = bfloat16


class _Memory:
    """`Tensor.numpy` knows no bfloat16, and forbids the tensor ever to be resized."""

    __slots__ = ("tensor", "__array_interface__")

    def __init__(self, tensor: torch.Tensor, size_bytes: int):
        self.tensor = tensor.detach()  # This keeps the memory, even if the caller gives the tensor another `data`.
        self.__array_interface__ = {"data": (tensor.data_ptr(), False), "shape": (size_bytes,), "typestr": "|u1", "version": 3}


def _array_of(tensor: torch.Tensor) -> np.ndarray:
    dtype, count = DTYPES[tensor.dtype], tensor.numel()
    return np.asarray(_Memory(tensor, count * dtype.itemsize)).view(dtype) if count else np.empty(0, dtype)


def _check(tensors: Sequence[torch.Tensor]) -> None:
    if not tensors:
        raise error_for("invalid_argument", "the list of tensors is empty")
    for tensor in tensors:
        if tensor.layout is not torch.strided:
            raise error_for("unsupported", "the tensor is sparse, and Sennit takes only dense ones: use `to_dense`, or "
                                           "make the embedding with `sparse=False`")
        if not tensor.is_cpu:  # type: ignore[attr-defined]
            raise error_for("unsupported", f"the tensor is on {tensor.device}, and Sennit takes only those on the CPU")
        if tensor.dtype not in DTYPES:
            raise error_for("unsupported", f"Sennit takes no tensors of {tensor.dtype}")
        if tensor.dtype is not tensors[0].dtype:
            raise error_for("invalid_argument", f"the tensors must have one dtype, not {tensors[0].dtype} and {tensor.dtype}")


class Flat:
    """`array` has the elements of these tensors end to end. It starts with their values only if `read`.
    A `private` one is always a copy."""

    __slots__ = ("array", "tensors", "is_written", "_copy")

    def __init__(self, tensors: Sequence[torch.Tensor], read: bool, private: bool = False):
        _check(tensors)
        first = tensors[0]
        self.tensors = list(tensors)
        self.is_written = True  # False if the call leaves the array as it is.
        self._copy: torch.Tensor | None = None
        if private or len(tensors) > 1 or not first.is_contiguous() or first.is_conj() or first.is_neg():
            self._copy = torch.empty(sum(tensor.numel() for tensor in tensors), dtype=first.dtype, device="cpu")
        self.array = _array_of(first if self._copy is None else self._copy)
        if read and self._copy is not None:
            with torch.inference_mode():
                for tensor, part in self._parts():
                    part.copy_(tensor)

    def write_back(self) -> None:
        """Gives the tensors the values that the array has now."""
        if self._copy is not None and self.is_written:
            with torch.inference_mode():
                for tensor, part in self._parts():
                    tensor.copy_(part)

    def _parts(self) -> list[tuple[torch.Tensor, torch.Tensor]]:
        assert self._copy is not None
        parts = self._copy.split([tensor.numel() for tensor in self.tensors])
        return [(tensor.data, part.view(tensor.shape)) for tensor, part in zip(self.tensors, parts)]
