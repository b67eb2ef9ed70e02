"""What can be told from the states of random generators, as `GENERATOR.read` gives them."""

from __future__ import annotations

import random
from typing import Any

import numpy as np
import torch

from ._kinds import GENERATOR

_TORCH_SEED = slice(0, 8)  # Bytes of the state of torch's generator.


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
