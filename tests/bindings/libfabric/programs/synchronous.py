"""Rank 0 starts a standard send and a synchronous one, and rank 1 receives neither until it is told to. Rank 0 prints
whether each had completed by then."""

from mpi4py import MPI

world = MPI.COMM_WORLD
STANDARD, SYNCHRONOUS, SIGNAL = range(3)
message = bytearray(20_000)  # Too large to be injected.

if world.rank == 0:
    standard, synchronous = world.Isend(message, 1, STANDARD), world.Issend(message, 1, SYNCHRONOUS)
    for _ in range(20):
        world.Ssend(b"", 1, SIGNAL)
    print(f"standard {standard.Test()}, synchronous {synchronous.Test()}")
    world.Send(b"", 1, SIGNAL)
    MPI.Request.Waitall([standard, synchronous])
else:
    for _ in range(21):
        world.Recv(bytearray(), 0, SIGNAL)
    world.Recv(message, 0, STANDARD)
    world.Recv(message, 0, SYNCHRONOUS)
