"""Rank 0 sends result 1 to a rank 1 that it has stopped for longer than the peer timeout, and makes no MPI call
meanwhile. With the argument "more" it then sends result 2. Rank 1 prints what it gets in place of result 1."""

import os
import signal
import sys
import time

from mpi4py import MPI

world = MPI.COMM_WORLD
other = world.sendrecv(os.getpid(), 1 - world.rank)
if world.rank == 0:
    os.kill(other, signal.SIGSTOP)
    time.sleep(0.5)
    send = world.Bsend if sys.argv[1] == "bsend" else world.Send
    MPI.Attach_buffer(bytearray(10_000))
    send(b"1", 1, tag=7)
    time.sleep(10)
    os.kill(other, signal.SIGCONT)
    time.sleep(1)
    if "more" in sys.argv:
        send(b"2", 1, tag=7)
        time.sleep(1)
else:
    got = bytearray(1)
    time.sleep(12)
    receive = world.Irecv(got, MPI.ANY_SOURCE, tag=7)
    time.sleep(0.3)
    receive.Cancel()
    receive.Wait()
    print("got", got.decode(), flush=True)
