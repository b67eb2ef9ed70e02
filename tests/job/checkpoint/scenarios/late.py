"""Both ranks are replaced, one after the other. Only then does the job make a checkpoint, and a rank crashes before any
save."""

import os
import signal

import sennit

job = sennit.join(survive=True)
checkpoint = None
while job.epoch < 3:
    if job.epoch == 2:
        checkpoint = sennit.Checkpoint(job)
    try:
        job.barrier()
        if job.rank == job.epoch % 2:
            os.kill(os.getpid(), signal.SIGKILL)
        job.barrier()
    except sennit.PeerFailed:
        job.recover()
try:
    said = f"restore returned {bool((checkpoint or sennit.Checkpoint(job)).restore())}"
except sennit.DataLost as error:
    said = f"restore raised: {error}"
os.write(1, f"{said}\n".encode())  # At once, so that the ranks' lines do not mix.
job.finish()
