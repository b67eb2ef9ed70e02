"""Safe programs with more operations pending than a queue holds by default. Rank 0 prints "passed" if they end."""

from mpi4py import MPI

world = MPI.COMM_WORLD
other = 1 - world.rank

for count, size in ((50_000, 8), (3_000, 1_000), (40, 65_536)):
    sent, got = bytes(size), memoryview(bytearray(count * size))
    for receives_first in (False, True):
        steps = [lambda _: world.Isend(sent, other), lambda at: world.Irecv(got[at * size : (at + 1) * size], other)]
        requests = []
        for step in reversed(steps) if receives_first else steps:
            requests += map(step, range(count))
            world.Allreduce(MPI.IN_PLACE, bytearray(1_000), op=MPI.BOR)
        MPI.Request.Waitall(requests)
if world.rank == 0:
    print("passed")
