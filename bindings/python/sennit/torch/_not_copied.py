"""Values that get into a training state after its start, and cannot be passed on. An error at the next recovery would come
on one holder of the state after another, and so cost the whole training."""

from __future__ import annotations

import contextlib
import dataclasses
import hashlib
import pickle
import os
import secrets
from typing import Any

_THIS_PROGRAM = secrets.token_hex(8)


@dataclasses.dataclass(frozen=True)
class NotCopied:
    """Takes such a value's place on the ranks that do not have that very value."""

    reason: str
    fingerprints: frozenset[str]

    @staticmethod
    def of(value: object, reason: Exception) -> NotCopied:
        return NotCopied(str(reason), _fingerprints_of(value))

    def unless_it_is(self, own: Any) -> Any:
        return own if self.fingerprints & _fingerprints_of(own) else self

    def __getattr__(self, name: str) -> Any:
        raise AttributeError(f"this part of the state was not copied after a failure: {vars(self).get('reason')}")


def _fingerprints_of(value: object) -> frozenset[str]:
    """Making a pickle is safe. Only loading one is not."""
    fingerprints = [f"{_THIS_PROGRAM} {os.getpid()} {id(value)}"]
    with contextlib.suppress(Exception):
        fingerprints.append(hashlib.sha256(pickle.dumps(value)).hexdigest())
    return frozenset(fingerprints)
