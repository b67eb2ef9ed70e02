"""Python runs this as it starts under paced.sh. It notes when the process imports, commits and exits."""

import atexit
import os
import time
from typing import Any


def note(event: str) -> None:
    with open(os.environ["PACED_EVENTS"], "a") as events:
        events.write(f"{time.monotonic():.3f} {event}\n")


def begin() -> None:
    note("importing")
    atexit.register(note, "exited")  # It runs after the handlers that are registered later.
    import torch

    import sennit.torch

    torch.optim.SGD([torch.zeros(())], lr=1)  # The first optimizer imports much more.
    note("imported")

    def save_and_note(*arguments: Any, **buffers: Any) -> Any:
        version = save(*arguments, **buffers)
        note("committed")
        return version

    save, sennit.Checkpoint.save = sennit.Checkpoint.save, save_and_note


begin()
