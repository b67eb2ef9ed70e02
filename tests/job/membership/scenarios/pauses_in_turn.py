"""Four ranks are paused again and again, each for under 5 s, so that one always is. Then the last rank crashes or
hangs, or the job just finishes."""

import os
import signal
import subprocess
import sys
import time

import sennit

PAUSES = "sleep $2; while kill -STOP $1; do sleep 4.2; kill -CONT $1; sleep 0.6; done"
fault = sys.argv[1]
job = sennit.join(survive=True)
pids = job.all_gather(os.getpid())
if 1 <= job.rank <= 4:
    subprocess.Popen(["sh", "-c", PAUSES, "sh", str(os.getpid()), str(1.2 * job.rank)], stderr=subprocess.DEVNULL)
time.sleep(5)
began, lost = time.monotonic(), []
if fault != "none":
    if job.rank == job.size - 1:
        os.kill(os.getpid(), signal.SIGKILL if fault == "crash" else signal.SIGSTOP)
    try:
        job.barrier()
    except sennit.PeerFailed:
        lost = job.recover(0).lost
else:
    job.finish()
if job.rank == 0:
    print(f"{fault}: lost {lost} after {time.monotonic() - began:.0f} s", flush=True)
    if fault == "hang":
        os.kill(pids[-1], signal.SIGKILL)
if fault != "none":
    job.finish()
