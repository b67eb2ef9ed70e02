"""Messages, remote memory and atomics on NumPy arrays.   sennit run -n 4 -- python3 blocking.py"""

import numpy as np

import sennit

with sennit.join() as job:
    # Each rank passes an array to the next. Sends are synchronous, so post the receive before waiting on one.
    mine = np.full(1_000_000, job.rank, np.float32)
    theirs = np.empty_like(mine)
    arrival = job.receive(sennit.ANY_PEER, 7, theirs)
    job.send((job.rank + 1) % job.size, 7, mine).wait()
    sender = arrival.wait().peer
    assert (theirs == sender).all()

    # The ranks draw row numbers from a counter at rank 0, and fill in a table there.
    with job.allocate(1, np.int64) as counter_region, job.allocate((10, 10), np.float64) as table_region:
        table = table_region.array
        counter_at, table_at = job.all_gather((counter_region.remote, table_region.remote))[0]
        while (row := job.fetch_add(0, counter_at, 1).wait()) < len(table):
            job.write(0, table_at + row * table[0].nbytes, row * np.arange(10.0)).wait()
        job.barrier()

        copy = np.empty_like(table)
        job.read(0, table_at, copy).wait()
        print(f"rank {job.rank} heard from {sender}; the table sums to {copy.sum():.0f}\n", end="")
        job.barrier()  # Rank 0 must keep its table open until all have read it.
