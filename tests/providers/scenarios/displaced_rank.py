"""displaced_rank.py free|taken [refresh]: rank 1 restarts, perhaps with its old port taken, and rank 0 sends to it."""

import contextlib
import os
import signal
import sys
import time
from pathlib import Path

import sennit

old_port, is_back = Path("old-port"), Path("is-back")
if old_port.exists() and "taken" in sys.argv:
    squatter = sennit.Endpoint(port=int(old_port.read_text()))
job = sennit.join()
if job.rank == 0:
    with contextlib.suppress(sennit.PeerFailed):
        job.barrier()
    while not is_back.exists():
        time.sleep(0.05)
    if "refresh" in sys.argv:
        job.refresh()
    for _ in range(2):
        try:
            job.send(1, 0, b"x").wait()
            break
        except sennit.PeerFailed as error:
            os.write(1, f"the send failed: {error}\n".encode())
elif old_port.exists():
    is_back.touch()
    with contextlib.suppress(sennit.PeerFailed):
        job.receive(0, 0, bytearray(1)).wait()
        os.write(1, b"received\n")
else:
    job.barrier()
    old_port.write_text(job.address.rpartition(":")[2])
    os.kill(os.getpid(), signal.SIGKILL)
