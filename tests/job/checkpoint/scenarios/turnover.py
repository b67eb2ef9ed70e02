"""Both ranks are replaced in turn, by `recover` or by `refresh`. Then they restore a checkpoint that they have just
made.

What the original ranks did before is the second argument:
  nothing   they made no checkpoint
  other     they saved another, which every replacement has restored
  closed    they saved another, and destroyed it
  this      they saved this very one, and no replacement has restored it
"""

import os
import signal
import sys
import time

import sennit

survive, history = sys.argv[1] == "recover", sys.argv[2]
job = sennit.join(survive=survive)
is_original = job.epoch == 0
if history == "other" or (is_original and history != "nothing"):
    earlier = sennit.Checkpoint(job, name="other" if history == "other" else "")
    if is_original:
        earlier.save(step=7)
if is_original and history == "closed":
    del earlier
checkpoint = None
while job.epoch < 3:
    if job.epoch == 2 and history != "this":
        checkpoint = sennit.Checkpoint(job)
    try:
        if history == "other":
            assert earlier.restore()["step"] == 7
        job.barrier()
        if job.rank == job.epoch % 2:
            os.kill(os.getpid(), signal.SIGKILL)
        job.barrier()
    except sennit.PeerFailed:
        if survive:
            job.recover()
        while not survive and not job.refresh():
            time.sleep(0.05)
try:
    said = f"restore returned {bool((checkpoint or sennit.Checkpoint(job)).restore())}"
except sennit.DataLost as error:
    said = f"restore raised: {error}"
os.write(1, f"{said}\n".encode())  # At once, so that the ranks' lines do not mix.
job.finish() if survive else job.barrier()
