"""A pool of workers that have long tasks."""

import time

from mpi4py.futures import MPIPoolExecutor

if __name__ == "__main__":
    with MPIPoolExecutor() as pool:
        pool.submit(abs, 1).result()
        print("started", flush=True)
        list(pool.map(time.sleep, [3] * 6))
