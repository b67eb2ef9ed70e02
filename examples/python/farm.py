"""A farm of independent shots. It outlives crashes, lost machines and notice, and a later job goes on from its folder.

    SENNIT_MAY_START_FRESH=1 sennit run -n 4 --restart 3 --notice TERM -- python3 farm.py FOLDER SHOTS

It writes FOLDER.npy. docs/slurm.md runs it under Slurm.
"""

import sys
import time

import numpy as np

import sennit

SHAPE = (200, 300)
ROUND_SECONDS = 2  # Between saves. Make it several shots long, and shorter than your notice by a shot and a save.


def migrate(shot: int) -> np.ndarray:
    """Put your work here. The result is in fixed point, so that the order of the shots changes no bit of the sum."""
    time.sleep(0.25)
    return np.rint(np.random.default_rng(shot).normal(size=SHAPE) * 2**30).astype(np.int64)


def work(job: sennit.Job, checkpoint: sennit.Checkpoint, shots: int, result: str) -> bool:
    """Returns whether the job has finished. A rank saves its sum together with its shots, so each counts once."""
    image, mine = np.zeros(SHAPE, np.int64), np.zeros(shots, np.int64)
    restored = checkpoint.restore()
    for part in (restored, *restored.inherited.values()):  # Its own, and those of ranks that are gone.
        image, mine = image + part.get("image", 0), mine + part.get("shots", 0)
    checkpoint.save(image=image, shots=mine)
    while (left := np.flatnonzero(job.world.all_reduce(mine.copy()) == 0)).size:
        if job.rank == 0:
            print(f"{shots - left.size} of {shots} shots are saved, on {job.size} ranks", flush=True)
        if job.should_resize():  # A rank has had notice, or spares wait.
            job.resize()
            return False
        round_end = time.monotonic() + ROUND_SECONDS
        for shot in left[job.rank :: job.size]:
            image += migrate(shot)
            mine[shot] = 1
            if time.monotonic() > round_end:
                break
        checkpoint.save(image=image, shots=mine)
    image = job.world.all_reduce(image)
    if job.rank == 0:
        np.save(result, image / 2**30)  # Before `finish`, so that another rank writes it if this one fails.
    job.finish()
    return True


with sennit.join(survive=True) as job:
    checkpoint = sennit.Checkpoint(job, folder=sys.argv[1], may_grow=True, may_shrink=True)
    while True:
        try:
            if work(job, checkpoint, int(sys.argv[2]), sys.argv[1].rstrip("/") + ".npy"):
                break
        except sennit.PeerFailed:
            pass
        if job.recover(wait_for_replacements=10).has_left:
            break
