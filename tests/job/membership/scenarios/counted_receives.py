"""Rank 0 collects three messages in each step, by one counter. Rank 1 is killed once."""

import os
import time

import sennit

with sennit.join(survive=True) as job:
    counter, failures = job.counter(), 0
    while True:
        try:
            job.barrier()
            if job.rank == 0:
                goal = counter.value + 3
                requests = [job.receive(1, tag, bytearray(1), counter=counter) for tag in range(3)]
                job.inject(1, 9, b"")
                counter.wait(goal, 30)
            else:
                job.receive(0, 9, bytearray()).wait()
                if os.environ["SENNIT_JOB_RESTARTS"] == "0":
                    os.kill(os.getpid(), 9)
                time.sleep(0.2)
                for tag in range(3):
                    job.send(0, tag, b"x").wait()
            job.finish()
            break
        except sennit.PeerFailed:
            failures += 1
            job.recover()
    if job.rank == 0:
        print(failures)
