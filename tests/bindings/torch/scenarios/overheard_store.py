"""overheard_store.py JOB: rank 0 is of job B, and all that it writes to their store is also copied to job A's
prefix, as by somebody who overhears it. Rank 1 is of that job, and may join only if that is B and the ranks can
show it."""

import sys
from typing import Any

import torch.distributed as dist
from forked import READS_PREFIXES, Wrapped, expect, finish, tcp


class Overheard(Wrapped):
    def set(self, key: str, value: Any) -> Any:
        self.inner.set(key.replace("job-B", "job-A"), value)
        return super().set(key, value)

    def add(self, key: str, amount: int) -> Any:
        return [self.inner.add(job + key[len(job) :], amount) for job in ("job-A", "job-B")][-1]


jobs = "B", sys.argv[1]
stores = []  # torch does not keep their Python halves alive.


def store_of(rank: int) -> dist.Store:
    stores.append(Overheard(tcp("10.201.0.1", 29500, rank == 0)))
    return dist.PrefixStore(f"job-{jobs[rank]}", stores[0])


expect("joined" if jobs[1] == "B" and READS_PREFIXES else "refused", f"job {jobs[1]}", [0, 1], store_of)
expect("joined" if jobs[1] == "B" else "refused", f"job {jobs[1]}, named", [0, 1], store_of, jobs)
finish()
