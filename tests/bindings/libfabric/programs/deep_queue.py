"""Every rank starts 20,000 sends to one neighbour, passes a barrier, and only then receives, the last message first.
Rank 0 prints "passed" if all is well."""

from array import array

from mpi4py import MPI

MESSAGES = 20_000

world = MPI.COMM_WORLD
rank, size = world.rank, world.size
left, right = (rank - 1) % size, (rank + 1) % size


def exchange(words):
    def contents(owner):
        return memoryview(array("q", range(owner, owner + MESSAGES + words)))

    mine, expected = contents(rank), contents(left)
    sends = [world.Isend(mine[number : number + words], right, tag=number) for number in range(MESSAGES)]
    world.Barrier()
    got = array("q", bytes(8 * words))
    for number, tag in [(MESSAGES - 1, MESSAGES - 1), *((number, MPI.ANY_TAG) for number in range(MESSAGES - 1))]:
        world.Recv(got, left, tag=tag)
        assert got.tobytes() == expected[number : number + words].tobytes()
    MPI.Request.Waitall(sends)
    world.Barrier()


# Open MPI injects the first two sizes, and sends the third.
for words in (1, 512, 2100):
    exchange(words)
if rank == 0:
    print("passed")
