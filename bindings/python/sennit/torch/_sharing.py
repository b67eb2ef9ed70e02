"""The state and what `state.restore` has added are packed apart. An object that both hold must come back as one."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

from .. import _values

Listing = list[tuple[Any, str | None]]  # See `Inventory.pack`.


def shared_by(state: Listing, added: Listing) -> bytearray:
    """For each such object, the numbers of its two entries, and its path among what was added."""
    numbers = {id(value): number for number, (value, _) in enumerate(state)}
    return _values.dumps(
        [(numbers[id(each)], at, path) for at, (each, path) in enumerate(added) if id(each) in numbers]
    )


class Sharing:
    """Serves a load of the state, and then one of what was added. `added_at` finds an object of that by its path."""

    def __init__(self, record: Any, added_at: Callable[[str], Any]):
        self._entries, self._added_at = _values.loads(record), added_at
        self.of_state: list[Any] | None = None  # Its objects, by their entries' numbers, once it is loaded.

    def offer(self, owns: list[Any], is_original: Callable[[Any], bool]) -> None:
        """Amends the objects that a load's entries go into. `train` names those that it has added, so they stay."""
        taken = set(map(id, owns))
        for in_state, in_added, path in self._entries:
            if self.of_state is not None:
                owns[in_added] = self.of_state[in_state]
            elif path and (added := self._added_at(path)) is not None:
                if id(added) not in taken and not is_original(owns[in_state]):
                    owns[in_state] = added
