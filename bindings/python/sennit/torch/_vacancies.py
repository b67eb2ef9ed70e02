"""Tells which parts of a replaced model or optimizer the program has let go of."""

from __future__ import annotations

from collections.abc import Iterable
from typing import Any

from ._outsiders import reached_by_program
from ._reach import memory_of


class Vacancies:
    """Serves one loop. The `wrapped` parameters are never vacant, since all ranks must wrap new ones together."""

    def __init__(self, wrapped: Iterable[Any]):
        self._wrapped = set(map(id, wrapped))
        self._vacant: set[int] = set()
        self._successors: list[int] = []  # The program's variables are searched again only when these have changed.

    def __call__(self, pairs: list[tuple[Any, Any]], owners: list[Any]) -> set[int]:
        """Each pair is a part of one of the owners, and what has taken its place. Returns the vacant parts' `id`s."""
        undecided = [old for old, _ in pairs if id(old) not in self._vacant and id(old) not in self._wrapped]
        if undecided and self._successors != (successors := [id(new) for _, new in pairs]):
            used = set(map(memory_of, reached_by_program(but_for=owners)))
            self._vacant |= {id(each) for each in undecided if memory_of(each) not in used}
            self._successors = successors
        return self._vacant
