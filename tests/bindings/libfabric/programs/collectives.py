"""Collectives, matched probes and wildcard receives through mpi4py. Rank 0 prints "passed" if all is well."""

from array import array

import mpi4py

mpi4py.rc.recv_mprobe = False  # Open MPI 4.1 loses a synchronous send that MPI_Mrecv receives, on any provider.
from mpi4py import MPI  # noqa: E402

world = MPI.COMM_WORLD
rank, size = world.rank, world.size
left, right = (rank - 1) % size, (rank + 1) % size


def pattern(owner, count):
    return array("q", range(owner, owner + count))


def collectives(count):
    total = array("q", bytes(8 * count))
    world.Allreduce(pattern(rank, count), total)
    assert total == array("q", (size * i + sum(range(size)) for i in range(count)))

    shared = pattern(rank, count)
    world.Bcast(shared, root=size - 1)
    assert shared == pattern(size - 1, count)

    exchanged = array("q", bytes(8 * count * size))
    world.Alltoall(pattern(rank, count * size), exchanged)
    for sender in range(size):
        assert exchanged[sender * count : (sender + 1) * count] == pattern(sender + rank * count, count)


def matched_probes():
    lengths = [1, 100_000, 0, 3000]
    sends = [world.isend(bytes([rank]) * length, right, tag=7) for length in lengths]
    claimed = [world.mprobe(MPI.ANY_SOURCE, tag=7) for _ in lengths]
    assert world.improbe(MPI.ANY_SOURCE, tag=7) is None
    for message, length in reversed(list(zip(claimed, lengths))):
        assert message.recv() == bytes([left]) * length
    MPI.Request.waitall(sends)


def both_send_first():
    got = bytearray(8192)
    world.Send(bytes([rank]) * len(got), right, tag=8)
    world.Recv(got, left, tag=8)
    assert got == bytes([left]) * len(got)


def canceled_receive():
    status = MPI.Status()
    request = world.Irecv(bytearray(1), left, tag=9)
    request.Cancel()
    request.Wait(status)
    assert status.Is_cancelled()


for count in (1, 1000, 50_000):
    collectives(count)
assert world.allgather(rank) == list(range(size))
matched_probes()
both_send_first()
canceled_receive()
world.Barrier()
if rank == 0:
    print("passed")
