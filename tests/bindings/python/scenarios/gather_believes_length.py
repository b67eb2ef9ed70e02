import resource

import numpy as np

import sennit


def peak_megabytes():
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10


with sennit.join() as job:
    honest = [bytes(range(251)) * 10_000, "short"]  # The first needs several pieces.
    assert job.all_gather(honest[job.rank]) == honest
    if job.rank == 1:
        job._core.all_gather(np.array([1 << 30], np.int64))
        try:
            job.barrier()
        except sennit.Error:
            pass
    else:
        before = peak_megabytes()
        try:
            job.all_gather("small")
        except sennit.Error:
            print(f"rank 0 grew by {peak_megabytes() - before} MB")
