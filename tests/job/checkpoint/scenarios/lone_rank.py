"""Every rank saves, and is killed once."""

import os
import signal
import sys

from meeting import meet

import sennit

job = sennit.join(survive=sys.argv[1] == "survive")
checkpoint = sennit.Checkpoint(job)
if os.environ["SENNIT_JOB_RESTARTS"] == "0":
    checkpoint.save(step=1)
    meet("saved", job.size)
    os.kill(os.getpid(), signal.SIGKILL)
if job.size > 1:
    meet("restarted", job.size)
    job.refresh()
try:
    os.write(1, b"restore gave %r\n" % bool(checkpoint.restore()))
except sennit.DataLost:
    os.write(1, b"restore raised DataLost\n")
