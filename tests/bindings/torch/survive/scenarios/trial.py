"""What the programs of this folder share. Their arguments are a case, a folder, and the ranks to kill in turn.

A case is a list of words joined by `+`. Each kill leaves a file in the folder. compare.sh runs such a program.
"""

import hashlib
import os
import signal
import sys
import warnings
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist

import sennit.torch

words, marks, victims = sys.argv[1].split("+"), Path(sys.argv[2]), list(map(int, sys.argv[3:]))
warnings.simplefilter("ignore")
torch.manual_seed(0)


class State(sennit.torch.State):
    committed_step = 0  # In this process, and so not taken back.

    def steps(self, *arguments: Any, every: int = 1) -> Iterator[Any]:
        return self.noting(super().steps(*arguments, every=every), every)

    def batches(self, *arguments: Any, **options: Any) -> Iterator[Any]:
        return self.noting(super().batches(*arguments, **options), 1)

    def noting(self, rounds: Iterator[Any], every: int) -> Iterator[Any]:
        assert getattr(self, "saved", self).step >= State.committed_step, "a commit was lost"
        for each in rounds:
            State.committed_step = self.step // every * every
            yield each


def has(word: str) -> bool:
    return word in words


def kills() -> int:
    return len(list(marks.iterdir()))


def die() -> None:
    (marks / str(kills())).touch()
    os.kill(os.getpid(), signal.SIGKILL)


def strike(is_due: bool) -> None:
    """Kills the only victim, wherever the other ranks are."""
    if is_due and victims[kills() :] == [int(os.environ["RANK"])]:
        die()


def meet_failure(is_due: bool) -> None:
    """Kills the next victim, once all ranks have come here."""
    attempt = kills()
    dist.barrier()
    if is_due and victims[attempt : attempt + 1] == [dist.get_rank()]:
        die()
    dist.barrier()


def data(number: int, rows: int = 16) -> torch.Tensor:
    return torch.randn(rows, 8, generator=torch.Generator().manual_seed(number * 10 + dist.get_rank()))


def note_switch() -> None:
    """Counts a run of code whose effects no recovery takes back."""
    with open(f"{marks}.switches.{dist.get_rank()}", "a") as log:
        log.write("+")


def run(train: Callable[[State], object], options: dict[str, Any] | None = None, **attributes: Any) -> None:
    """Every rank prints a digest of its models, with what `train` has returned."""
    result = sennit.torch.survive(train, state := State(**attributes), **(options or {}))
    digest = hashlib.sha256()
    for model in (each for each in vars(state).values() if isinstance(each, torch.nn.Module)):
        for tensor in (*model.parameters(), *model.buffers()):
            elements = tensor.detach().view(torch.uint8) if tensor.element_size() == 1 else tensor.detach()
            digest.update(elements.numpy().tobytes() + bytes([tensor.requires_grad]))
    log = Path(f"{marks}.switches.{dist.get_rank()}")
    switches = log.read_text() if log.exists() else ""
    os.write(1, f"weights {dist.get_rank()} {digest.hexdigest()[:12]} {state.step} {result} {switches}\n".encode())
