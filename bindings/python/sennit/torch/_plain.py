"""torch's values as plain data. Its own formats are pickles, which run what their sender chose."""

from __future__ import annotations

from typing import Any

import numpy as np
import torch
from torch.nn.parameter import UninitializedBuffer, UninitializedParameter

from ._tensors import DTYPES, Flat

_DTYPES = {str(dtype): dtype for dtype in DTYPES}
_LAZY: dict[str, Any] = {kind.__name__: kind for kind in (UninitializedBuffer, UninitializedParameter)}


def to_plain(value: Any) -> tuple[Any, ...] | None:
    if isinstance(value, torch.dtype) and value in DTYPES:
        return "dtype", str(value)
    if isinstance(value, torch.device):
        return "device", str(value)
    if isinstance(value, torch.Size):
        return "size", list(value)
    if type(value) in _LAZY.values():
        return "lazy", type(value).__name__, value.dtype
    if type(value) in (torch.Tensor, torch.nn.Parameter) and value.layout is torch.strided and value.dtype in DTYPES:
        order = sorted(range(value.dim()), key=lambda dimension: -value.stride(dimension))  # That of its memory.
        stored = value.detach().permute(order)
        return "tensor", value.dtype, list(stored.shape), order, Flat([stored], read=True).array.view(np.uint8)
    return None


def from_plain(plain: Any) -> Any:
    match plain:
        case ("dtype", str(name)):
            return _DTYPES[name]
        case ("device", str(name)):
            return torch.device(name)
        case ("size", list(shape)):
            return torch.Size(shape)
        case ("lazy", str(name), torch.dtype() as dtype):
            return _LAZY[name](dtype=dtype)
        case ("tensor", torch.dtype() as dtype, list(shape), list(order), np.ndarray() as data):
            if not len(order) == len(shape) <= 64:
                raise ValueError("a tensor has too many dimensions")
            tensor = torch.empty(data.nbytes // DTYPES[dtype].itemsize, dtype=dtype)
            Flat([tensor], read=False).array.view(np.uint8)[:] = data
            return tensor.view(shape).permute([order.index(dimension) for dimension in range(len(shape))]).detach()
    raise ValueError("it is of no known kind")
