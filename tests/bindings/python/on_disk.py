"""on_disk.py FOLDER [close]: checks what an earlier job has stored, if any, and saves one more version.

With "close", it then saves several more, and closes the job without a flush."""

import sys
from pathlib import Path

import numpy as np

import sennit


def values_of(part: int) -> dict[str, object]:
    return {"field": np.arange(6.0).reshape(2, 3) + part, "raw": b"ab" * part, "plain": {"list": [1, 2.5, "é", None]}}


def check(values: dict[str, object], part: int) -> None:
    assert repr(values) == repr(values_of(part)), values


job = sennit.join()
checkpoint = sennit.Checkpoint(job, folder=Path(sys.argv[1]), may_grow=True, may_shrink=True)
if restored := checkpoint.restore():
    assert restored.from_disk
    check(dict(restored), restored.part)
    for part, values in restored.inherited.items():
        check(values, part)
assert checkpoint.durable() == 0
assert checkpoint.save(**values_of(job.rank)) == checkpoint.flush() == checkpoint.durable() == restored.version + 1
sys.stdout.write(f"restored {restored.version}\nok {job.rank} of {job.size}\n")
if "close" in sys.argv[2:]:
    for _ in range(3):
        checkpoint.save(ballast=np.zeros(2_000_000))
    checkpoint.save(**values_of(job.rank))
    job.close()
