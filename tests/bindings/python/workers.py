"""The ranks of a surviving job have workers, as a data loader does. Rank 0 crashes, and its worker outlives it."""

import multiprocessing
import os
import signal
import sys
import time

import sennit


def outlive(launcher):
    os.setsid()
    os.closerange(0, 3)
    signal.alarm(60)
    while os.path.exists(f"/proc/{launcher}"):
        time.sleep(0.05)


def talk_to_itself(_):
    with sennit.Endpoint() as own:
        got = bytearray(2)
        receive = own.receive(own.address, 1, got)
        own.send(own.address, 1, b"hi").wait()
        receive.wait()
        return bytes(got)


forking = multiprocessing.get_context("fork")
with sennit.join(survive=True) as job:
    if job.epoch == 0:
        if (child := os.fork()) != 0:
            assert os.waitpid(child, 0)[1] == 0
            forking.Process(target=outlive, args=(os.getppid(),), daemon=True).start()
            with forking.Pool(2) as pool:
                assert pool.map(talk_to_itself, range(2)) == [b"hi", b"hi"]
            try:
                job.barrier()
                if job.rank == 0:
                    os.kill(os.getpid(), signal.SIGKILL)
                job.barrier()
            except sennit.PeerFailed:
                job.recover(timeout=20)
    else:
        child = None
    # The first child just runs off the end, through the job's `with` block.
    if child != 0 and job.world.all_reduce(1) == job.size:
        sys.stdout.write(f"ok {job.rank} of {job.size}\n")
