"""A job of two under torchrun-style variables. One rank crashes and is started again; the other calls `refresh`.

rank.py stays | crashes | returns
"""

import os
import sys
import threading
import time

import sennit

role = sys.argv[1]
if role == "returns":
    try:
        job = sennit.join(timeout=8)
    except sennit.Error as error:
        print(f"right: join was refused with {error.code}", flush=True)
        os._exit(0)
    threading.Timer(
        15, lambda: (print("WRONG: join succeeded, and the first barrier hung for 15 s", flush=True), os._exit(0))
    ).start()
    try:
        job.barrier()
        print("right: join and a barrier succeeded", flush=True)
    except sennit.Error as error:
        print(f"WRONG: join succeeded, and the first barrier failed with {error.code}", flush=True)
    os._exit(0)

job = sennit.join()
job.barrier()
if role == "crashes":
    os._exit(1)
for _ in range(50):
    time.sleep(0.5)
    try:
        if job.refresh():
            job.barrier()
            break
    except sennit.Error as error:
        print("the rank that stays:", error, file=sys.stderr)
