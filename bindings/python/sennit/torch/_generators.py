"""The global random generators of torch, Python and NumPy."""

from __future__ import annotations

import contextlib
import hashlib
import random
from collections.abc import Iterator
from typing import Any

import numpy as np
import torch


def global_generators() -> tuple[Any, ...]:
    return torch.default_generator, random.random.__self__, np.random.rand.__self__  # type: ignore[attr-defined]


def seed_globals(*key: object) -> None:
    """Each gets another seed, since all three are Mersenne Twisters."""
    seeds = np.frombuffer(hashlib.sha256(repr(key).encode()).digest(), "<u8")
    torch.default_generator.manual_seed(int(seeds[0]))
    random.seed(int(seeds[1]))
    np.random.seed(seeds[2:].view("<u4"))


@contextlib.contextmanager
def forked_globals() -> Iterator[None]:
    """Leaves them as it has found them."""
    torchs, pythons, numpys = torch.get_rng_state(), random.getstate(), np.random.get_state(legacy=False)
    try:
        yield
    finally:
        torch.set_rng_state(torchs)
        random.setstate(pythons)
        np.random.set_state(numpys)
