"""Every rank saves, and is killed once."""

import os
import signal
import sys
import time

import sennit

job = sennit.join(survive=sys.argv[1] == "survive")
checkpoint = sennit.Checkpoint(job)
if os.environ["SENNIT_JOB_RESTARTS"] == "0":
    checkpoint.save(step=1)
    time.sleep(0.5)
    os.kill(os.getpid(), signal.SIGKILL)
if job.size > 1:
    time.sleep(1.5)
    job.refresh()
try:
    os.write(1, b"restore gave %r\n" % bool(checkpoint.restore()))
except sennit.DataLost:
    os.write(1, b"restore raised DataLost\n")
