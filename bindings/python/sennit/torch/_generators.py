"""What can be told from the states of random generators, as `GENERATOR.read` gives them."""

from __future__ import annotations

import random
from typing import Any

import numpy as np
import torch

from ._kinds import GENERATOR

_TWISTER_WORDS = 624
_TORCH_SEED, _TORCH_POSITION = slice(0, 8), slice(16, 24)  # Bytes of the state of torch's generator.


def global_generators() -> tuple[Any, ...]:
    return torch.default_generator, random.random.__self__, np.random.rand.__self__  # type: ignore[attr-defined]


def global_states() -> tuple[Any, ...]:
    return tuple(map(GENERATOR.read, global_generators()))


def differ(one: Any, other: Any) -> bool:
    if isinstance(one, dict):
        return differ(tuple(one.values()), tuple(other.values()))
    if isinstance(one, tuple):
        return any(map(differ, one, other))
    return bool(one.tobytes() != other.tobytes() if isinstance(one, np.ndarray) else one != other)


def has_new_seed(before: Any, after: Any) -> bool:
    """Only torch's generators remember their seeds."""
    return after[0] == "torch" and differ(before[1][_TORCH_SEED], after[1][_TORCH_SEED])


def amount_between(before: Any, after: Any) -> object:
    """How far a generator has moved between two unequal states. What cannot be told equals nothing else."""

    def position(family: str, state: Any) -> int:
        if family == "torch":
            return int(state[_TORCH_POSITION].view(np.int64)[0])
        return int(state[1][-1] if family == "python" else state["state"]["pos"])

    try:
        return (position(*after) - position(*before)) % _TWISTER_WORDS or _TWISTER_WORDS
    except KeyError:
        return object()
