"""Three ranks with two adapters each. Rank 1's first is unplugged, and then rank 2 and rank 1 exchange a message."""

import os
import sys
import time

import sennit

folder, met_before = sys.argv[1], sys.argv[2] == "met"


def exchange(job, tag):
    if job.rank == 0:
        return "ok"
    other, began = 3 - job.rank, time.monotonic()
    try:
        arrival = job.receive(other, tag, bytearray(8))
        job.send(other, tag, b"hello").wait(), arrival.wait()
        return "ok"
    except sennit.PeerFailed as error:
        return f"{error.code} after {time.monotonic() - began:.1f} s"


def wait_for(name):
    while not os.path.exists(f"{folder}/{name}"):
        time.sleep(0.05)


job = sennit.join(timeout=30)
if met_before:
    exchange(job, 1)
job.barrier()
open(f"{folder}/ready{job.rank}", "w").close()
wait_for("unplugged")
with open(f"{folder}/result{job.rank}", "w") as file:
    print(exchange(job, 2), file=file)
wait_for("over")
os._exit(0)
