"""Rank 1 is replaced and then rank 0. All the checkpoints are restored each time."""

import os
import signal

import sennit

job = sennit.join(survive=True)
saved = [sennit.Checkpoint(job, name=str(i)) for i in range(64)]
interrupted = sennit.Checkpoint(job, name="interrupted")
while True:
    try:
        if job.epoch == 0:
            for checkpoint in saved:
                checkpoint.save(step=7)
            interrupted.begin_save(step=7)
        else:
            assert all(checkpoint.restore()["step"] == 7 for checkpoint in saved)
            assert not interrupted.restore()
        if job.epoch == 2:
            break
        job.barrier()
        if job.rank == 1 - job.epoch:
            os.kill(os.getpid(), signal.SIGKILL)
        job.barrier()
    except sennit.PeerFailed:
        job.recover()
try:
    said = f"restore returned {bool(sennit.Checkpoint(job).restore())}"
except sennit.DataLost as error:
    said = f"restore raised: {error}"
os.write(1, f"{said}\n".encode())
job.finish()
