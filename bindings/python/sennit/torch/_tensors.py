"""Tensors as the flat arrays that Sennit moves. One contiguous tensor is used where it is, and anything else is
copied."""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any

import numpy as np
import torch

from .._collective import bfloat16
from ..errors import error_for

_NUMBERS = "bool uint8 int8 int16 int32 int64 float16 float32 float64 complex64 complex128 uint16 uint32 uint64"
# The bytes in an element of each type that can be moved, but not reduced.
_OPAQUE = {"complex32": 4, **{f"float8_{kind}": 1 for kind in "e4m3fn e4m3fnuz e5m2 e5m2fnuz e8m0fnu".split()}}
_BY_NAME: dict[str, np.dtype[Any]] = {
    "bfloat16": bfloat16,
    **{name: np.dtype(name) for name in _NUMBERS.split()},
    **{name: np.dtype([(name, f"u{size}")]) for name, size in _OPAQUE.items()},
}
DTYPES = {getattr(torch, name): dtype for name, dtype in _BY_NAME.items() if hasattr(torch, name)}


class _Memory:
    """`Tensor.numpy` knows no bfloat16, and forbids the tensor ever to be resized."""

    __slots__ = ("tensor", "__array_interface__")

    def __init__(self, tensor: torch.Tensor, size_bytes: int):
        self.tensor = tensor.detach()  # This keeps the memory, even if the caller gives the tensor another `data`.
        self.__array_interface__ = {
            "data": (tensor.data_ptr(), False),
            "shape": (size_bytes,),
            "typestr": "|u1",
            "version": 3,
        }


def _array_of(tensor: torch.Tensor) -> np.ndarray[Any, Any]:
    dtype, count = DTYPES[tensor.dtype], tensor.numel()
    return np.asarray(_Memory(tensor, count * dtype.itemsize)).view(dtype) if count else np.empty(0, dtype)


def _check(tensors: Sequence[torch.Tensor]) -> None:
    if not tensors:
        raise error_for("invalid_argument", "the list of tensors is empty")
    for tensor in tensors:
        if tensor.layout is not torch.strided:
            raise error_for("unsupported", "the tensor is sparse, and this call takes only dense ones: use `to_dense`")
        if not tensor.is_cpu:  # type: ignore[attr-defined]
            raise error_for("unsupported", f"the tensor is on {tensor.device}, and Sennit takes only those on the CPU")
        if tensor.dtype not in DTYPES:
            raise error_for("unsupported", f"Sennit takes no tensors of {tensor.dtype}")
        if tensor.dtype is not tensors[0].dtype:
            raise error_for(
                "invalid_argument", f"the tensors must have one dtype, not {tensors[0].dtype} and {tensor.dtype}"
            )
        if (
            tensor.data_ptr() == tensor.storage_offset() * tensor.element_size()
            and tensor.numel()
            and not _is_wrapper(tensor)
        ):
            raise error_for("invalid_argument", "the tensor has no memory: its storage has been freed")


def _is_wrapper(tensor: torch.Tensor) -> bool:
    """A subclass such as the result of a functional collective. Only torch's operators can reach its elements."""
    return type(tensor).__torch_dispatch__ is not torch.Tensor.__torch_dispatch__


def _increment_version(tensor: torch.Tensor) -> None:
    if hasattr(torch.autograd.graph, "increment_version"):
        torch.autograd.graph.increment_version(tensor)
    else:
        tensor.detach().as_strided([0], [1]).zero_()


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
        if (
            private
            or len(tensors) > 1
            or not first.is_contiguous()
            or first.is_conj()
            or first.is_neg()
            or _is_wrapper(first)
        ):
            self._copy = torch.empty(sum(tensor.numel() for tensor in tensors), dtype=first.dtype, device="cpu")
        self.array = _array_of(first if self._copy is None else self._copy)
        if read and self._copy is not None:
            with torch.inference_mode():
                for tensor, part in self._parts():
                    part.copy_(tensor)

    def as_changed(self) -> Flat:
        """Makes a `backward` fail that needs the tensors' present values. It is for the calls in which gloo does so:
        programs count on the others going unnoticed, as within their own autograd functions."""
        for tensor in self.tensors:
            if not tensor.is_inference():
                _increment_version(tensor)
        return self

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
