"""A saved checkpoint loses all its keepers. The job is told, and goes on with a new one, through one more failure.

Then it makes a third, which nobody has ever saved.
"""

import os
import signal

import sennit

job = sennit.join(survive=True)
if job.epoch == 0:
    lost = sennit.Checkpoint(job, name="lost")
    lost.save(step=7)
fresh = sennit.Checkpoint(job, name="fresh")
while job.epoch < 3:
    try:
        if job.epoch == 2:
            try:
                sennit.Checkpoint(job, name="lost").restore()
                os._exit(1)
            except sennit.DataLost:
                fresh.save(step=8)
        job.barrier()
        if job.rank == job.epoch % 2:
            os.kill(os.getpid(), signal.SIGKILL)
        job.barrier()
    except sennit.PeerFailed:
        job.recover()
assert fresh.restore()["step"] == 8
try:
    said = f"restore returned {bool(sennit.Checkpoint(job).restore())}"
except sennit.DataLost as error:
    said = f"restore raised: {error}"
os.write(1, f"{said}\n".encode())
job.finish()
