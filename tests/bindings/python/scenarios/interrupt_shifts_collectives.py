"""Rank 0 gets Ctrl-C 20 ms into a blocking call, and rank 1 comes to the call so many seconds after rank 0."""

import os
import signal
import sys
import threading
import time

import sennit

call, lateness = sys.argv[1], float(sys.argv[2])
signal.signal(signal.SIGINT, signal.default_int_handler)
job = sennit.join()
checkpoint = sennit.Checkpoint(job)
checkpoint.save(step=0)
job.barrier()
if job.rank == 0:
    threading.Timer(0.02, os.kill, (os.getpid(), signal.SIGINT)).start()
else:
    time.sleep(lateness)


def say(text):
    os.write(1, f"{text}\n".encode())


try:
    if call == "all_reduce":
        for step in 1, 2, 3:
            try:
                total = job.world.all_reduce(10**step)
            except KeyboardInterrupt:  # The group is aborted now, so this must fail.
                say("interrupted")
                total = job.world.all_reduce(10**step)
            if total != 2 * 10**step:
                say(f"WRONG: rank {job.rank} got {total} for {10**step} + {10**step}")
    elif call == "save":
        try:
            checkpoint.save(step=1)
        except KeyboardInterrupt:
            say("interrupted")
            checkpoint.save(step=1)
        if job.rank == 1:
            checkpoint.save(step=2)
        if len(set(steps := job.all_gather(checkpoint.restore()["step"]))) > 1:
            say(f"WRONG: one version holds steps {steps}")
    else:
        began = time.monotonic()
        try:
            job.all_gather("value")
        except KeyboardInterrupt:
            say("interrupted")
            time.sleep(15)  # It tidies up, or sits at a prompt.
        finally:
            if job.rank == 1 and time.monotonic() - began > 10:
                say("WRONG: rank 1 was left waiting in all_gather until rank 0 exited")
except sennit.Error as error:
    say(f"rank {job.rank}: {error.code}")
