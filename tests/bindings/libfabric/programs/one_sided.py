"""MPI's put, get, accumulate, fetch-and-op and compare-and-swap through mpi4py. Rank 0 prints "passed" if all is
well."""

from array import array

import mpi4py

mpi4py.rc.thread_level = "serialized"  # Open MPI 4's osc/pt2pt refuses MPI_THREAD_MULTIPLE.
from mpi4py import MPI  # noqa: E402

COUNT = 100_000
TICKETS = 50

world = MPI.COMM_WORLD
rank, size = world.rank, world.size
left, right = (rank - 1) % size, (rank + 1) % size


def put_and_get():
    memory = array("q", bytes(8 * COUNT))
    mine = array("q", range(rank, rank + COUNT))
    window = MPI.Win.Create(memory, 8, comm=world)
    window.Fence()
    window.Put(mine, right)
    window.Fence()
    assert memory == array("q", range(left, left + COUNT))

    got = array("q", bytes(8 * COUNT))
    window.Get(got, right)
    window.Fence()
    assert got == mine
    window.Free()


def atomics():
    memory = array("q", [0, -1])
    window = MPI.Win.Create(memory, 8, comm=world)
    one, me, nobody, before = (array("q", [value]) for value in (1, rank, -1, 0))
    tickets = []
    window.Lock_all()
    for _ in range(TICKETS):
        window.Fetch_and_op(one, before, 0)
        window.Flush(0)
        tickets.append(before[0])
    if rank != 0:  # Open MPI 4.1 crashes on a compare-and-swap to oneself, on any provider.
        window.Compare_and_swap(me, nobody, before, 0, target_disp=1)
    window.Unlock_all()
    assert sorted(world.allreduce(tickets)) == list(range(size * TICKETS))
    assert world.allreduce(int(before[0] == -1)) == 1
    window.Free()


def maximum_of_one_element():
    memory = array("q", [-1])
    window = MPI.Win.Create(memory, 8, comm=world)
    window.Fence()
    window.Accumulate(array("q", [rank]), 0, op=MPI.MAX)
    window.Fence()
    assert memory[0] == (size - 1 if rank == 0 else -1)
    window.Free()


def shared_window():
    machine = world.Split_type(MPI.COMM_TYPE_SHARED)
    MPI.Win.Allocate_shared(8, 8, comm=machine).Free()


put_and_get()
atomics()
maximum_of_one_element()
shared_window()
if rank == 0:
    print("passed")
