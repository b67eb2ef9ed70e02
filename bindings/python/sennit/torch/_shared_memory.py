"""Keeps NumPy arrays in one memory with the arrays and tensors that overlap them. `_storages` does so among tensors."""

from __future__ import annotations

import itertools
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import numpy as np
import torch

from ._storages import bytes_from


class Link(NamedTuple):
    """`view` lies within the contiguous `owner`. The offset and the strides count bytes."""

    view: Any
    owner: Any
    offset: int
    strides: tuple[int, ...]


class _Span(NamedTuple):
    first: int  # The lowest address.
    end: int
    start: int  # The address of the first element.
    strides: tuple[int, ...]
    is_contiguous: bool
    value: Any


def _span_of(value: Any) -> _Span:
    if isinstance(value, np.ndarray):
        start, size, strides, is_contiguous = value.ctypes.data, value.itemsize, value.strides, value.flags.forc
    else:
        start, size, is_contiguous = value.data_ptr(), value.element_size(), value.is_contiguous()
        strides = tuple(each * size for each in value.stride())
    reaches = [(length - 1) * stride for length, stride in zip(value.shape, strides)]
    first, last = (start + sum(pick(each, 0) for each in reaches) for pick in (min, max))
    return _Span(first, last + size, start, strides, is_contiguous, value)


def _groups(values: list[Any]) -> Iterator[list[_Span]]:
    """Of those whose ranges of addresses overlap."""
    group: list[_Span] = []
    end = 0
    for span in sorted((_span_of(each) for each in values if 0 not in each.shape), key=lambda each: each.first):
        if span.first >= end:
            yield group
            group = []
        group.append(span)
        end = max(end, span.end)
    yield group


def _overlap(one: Any, other: Any) -> bool:
    arrays = [each for each in (one, other) if isinstance(each, np.ndarray)]
    return bool(np.shares_memory(one, other)) if len(arrays) == 2 else bool(arrays)


def _is_read_only(value: Any) -> bool:
    return isinstance(value, np.ndarray) and not value.flags.writeable


def links_among(values: list[Any], is_original: Callable[[Any], bool]) -> Iterator[Link]:
    """A link without an owner stands for sharing that could not be restored."""
    for group in _groups(values) if any(isinstance(each, np.ndarray) for each in values) else ():
        later = [each for each in group if not is_original(each.value)]
        if len(group) < 2 or not later or not any(isinstance(each.value, np.ndarray) for each in group):
            continue
        whole = group[0].first, max(each.end for each in group)
        candidates = [each for each in group if is_original(each.value)] or later  # An original stays where it is.
        candidates = sorted(candidates, key=lambda each: _is_read_only(each.value))
        if owner := next((each for each in candidates if each.is_contiguous and each[:2] == whole), None):
            for each in later:
                if each is not owner:
                    yield Link(each.value, owner.value, each.start - owner.start, each.strides)
        else:
            for each, other in itertools.product(later, group):
                if each is not other and _overlap(each.value, other.value):
                    yield Link(each.value, None, 0, ())


def relinked(link: Link) -> Any:
    """The view, or an array to take its place, within the owner's memory."""
    view, owner, offset, strides = link
    if any(isinstance(each, np.ndarray) and each.dtype.hasobject for each in (view, owner)) or offset < 0:
        raise ValueError("another rank has sent a view that cannot exist")
    memory = owner.ravel("K").view(np.uint8) if isinstance(owner, np.ndarray) else bytes_from(owner)
    if (own := _span_of(view)).start == memory.ctypes.data + offset and own.strides == strides:
        return view
    if isinstance(view, np.ndarray):
        return np.ndarray(view.shape, view.dtype, memory.data, offset, strides)
    size = view.element_size()
    flat = torch.frombuffer(memory, dtype=view.dtype, offset=offset, count=(len(memory) - offset) // size)
    view.data = flat.as_strided(view.shape, [each // size for each in strides])
    return view
