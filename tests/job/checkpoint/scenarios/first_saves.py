"""Checkpoints are saved for the first time on several threads at once. The replacements restore only the first."""

import os
import signal
import threading

import sennit

job = sennit.join(survive=True)
checkpoints = [sennit.Checkpoint(job, name=str(i)) for i in range(2)]
if job.epoch == 0:
    for checkpoint in checkpoints:
        checkpoint.restore()
    together = threading.Barrier(2)
    savers = [threading.Thread(target=lambda c=c: (together.wait(), c.save(step=7))) for c in checkpoints]
    if job.rank == 1:  # Rank 0's saves have both voted by the time that either can go on.
        threading.Event().wait(0.5)
    for saver in savers:
        saver.start()
    for saver in savers:
        saver.join()
while job.epoch < 2:
    try:
        assert checkpoints[0].restore()["step"] == 7
        job.barrier()
        if job.rank == job.epoch:
            os.kill(os.getpid(), signal.SIGKILL)
        job.barrier()
    except sennit.PeerFailed:
        job.recover()
assert checkpoints[0].restore()["step"] == 7
try:
    said = f"restore returned {bool(checkpoints[1].restore())}"
except sennit.DataLost as error:
    said = f"restore raised: {error}"
os.write(1, f"{said}\n".encode())
job.finish()
