"""Counts the probes that CPython would make to put keys into a `dict` or a `set`, before it is asked to.

Numbers hash alike in every process, so a peer can choose keys that each cost as much as all before them. They need not
have equal hashes: it is enough that they lie along one sequence of probes. If CPython's tables change, the count is
that of some other good table, which honest keys pass as well.
"""

from __future__ import annotations

import operator
from collections.abc import Iterable, Sequence
from typing import Any

# On average. Keys whose hashes differ only in their top bits share 13 jumps, and a `set` tries 10 slots at each.
_MOST_PROBES_PER_KEY = 2 * 13 * 10
_HASH_MASK = (1 << 64) - 1


def lasting_order(members: Iterable[Any]) -> tuple[Any, ...]:
    """An order in which to fill a copy of a set. It keeps the set's own if that is possible, and else gives one that
    further copies keep."""
    own = tuple(members)
    return tuple(sorted(own, key=hash)) if any(map(operator.is_not, own, set(own))) else own


def check_for_dict(keys: Sequence[Any]) -> None:
    """Raises `ValueError` if the keys collide. A `dict` grows when two thirds are full, by inserting all again in
    order."""
    if len(keys) > _MOST_PROBES_PER_KEY:
        rehearsal, size = _Rehearsal(keys, neighbours=0), 8
        while size < 6 * len(keys):  # It may skip to a size that is a third full.
            rehearsal.insert(range(min(len(keys), 2 * size // 3)), [None] * size)
            size *= 2


def check_for_set(keys: Sequence[Any]) -> None:
    """The same. A `set` grows when three fifths are full, by inserting all again in the order of their slots."""
    if len(keys) > _MOST_PROBES_PER_KEY:
        rehearsal, used = _Rehearsal(keys, neighbours=9), 0
        table: list[int | None] = [None] * 8
        while (full := -(-3 * (len(table) - 1) // 5)) <= len(keys):
            rehearsal.insert(range(used, used := full), table)
            held = [index for index in table if index is not None]
            table = [None] * (1 << (used * (2 if used > 50_000 else 4)).bit_length())
            rehearsal.insert(held, table)
        rehearsal.insert(range(used, len(keys)), table)


class _Rehearsal:
    def __init__(self, keys: Sequence[Any], neighbours: int):
        self._keys, self._hashes = keys, [hash(key) & _HASH_MASK for key in keys]
        self._neighbours = neighbours  # How many slots after one that is taken are tried before the next jump.
        self._probes_left = 0

    def insert(self, indices: Sequence[int], table: list[int | None]) -> None:
        keys, hashes, mask = self._keys, self._hashes, len(table) - 1
        for index in indices:
            self._probes_left += _MOST_PROBES_PER_KEY
            perturbation = hashes[index]
            slot = jumped_to = perturbation & mask
            while (other := table[slot]) is not None:
                self._probes_left -= 1
                # A real table would drop a repeated key, and from then on differ from this one.
                if self._probes_left < 0 or (hashes[other] == hashes[index] and keys[other] in (keys[index],)):
                    raise ValueError("its keys collide")
                if slot < jumped_to + self._neighbours <= mask:
                    slot += 1
                else:
                    perturbation >>= 5
                    slot = jumped_to = (5 * jumped_to + 1 + perturbation) & mask
            table[slot] = index
