"""Both ranks are replaced, one after the other. Only then does the job make a checkpoint, and a rank crashes before any save."""
import os, signal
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
    print("restore returned", bool((checkpoint or sennit.Checkpoint(job)).restore()), flush=True)
except sennit.DataLost as error:
    print("restore raised:", error, flush=True)
job.finish()
