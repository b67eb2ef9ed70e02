"""Rank 0 serves all other ranks at once from one event loop.   sennit run -n 4 -- python3 with_asyncio.py"""

import asyncio

import numpy as np

import sennit

QUESTION, ANSWER = 1, 2


async def serve(job, client):
    numbers = np.empty(1000)
    await job.receive(client, QUESTION, numbers)
    await job.send(client, ANSWER, np.sqrt(numbers))


async def main(job):
    if job.rank == 0:
        await asyncio.gather(*(serve(job, client) for client in range(1, job.size)))
    else:
        roots = np.empty(1000)
        await asyncio.gather(job.send(0, QUESTION, np.full(1000, job.rank**2.0)), job.receive(0, ANSWER, roots))
        print(f"rank {job.rank} was answered {roots.mean():.0f}\n", end="")


with sennit.join() as joined:
    asyncio.run(main(joined))
