"""A subclass gives another default to a field that its base keeps in a slot, if argv[1] is 1."""

import dataclasses
import sys

import sennit


@dataclasses.dataclass(slots=sys.argv[1] == "1")
class Settings:
    rate: float = 0.1


@dataclasses.dataclass
class Tuned(Settings):
    rate: float = 0.01


with sennit.join() as job:
    checkpoint = sennit.Checkpoint(job)
    checkpoint.save(settings=Tuned(0.5))
    restored = checkpoint.restore()["settings"]
    if job.rank == 0:
        print(restored.rate)
    job.barrier()
