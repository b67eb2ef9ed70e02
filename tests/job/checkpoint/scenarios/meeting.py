"""Lets processes wait for each other without the library."""

import os
import time
from pathlib import Path


def meet(place: str, count: int) -> None:
    Path(f"{place}.{os.environ['SENNIT_JOB_RANK']}").touch()
    while len(list(Path().glob(f"{place}.*"))) < count:
        time.sleep(0.01)


def start_together() -> None:
    """A restore counts only on the spares that start with the job, and an interpreter can take seconds to start."""
    if "TOGETHER" in os.environ:
        meet("started", int(os.environ["TOGETHER"]))
