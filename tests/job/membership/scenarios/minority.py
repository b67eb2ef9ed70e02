"""A rank of a surviving job that waits, and says how its recovery ended."""

import os
import time

import sennit

job = sennit.join(survive=True)
job.barrier()
print("joined", flush=True)
try:
    job.receive(sennit.ANY_PEER, 1, bytearray(8)).wait()
except sennit.PeerFailed:
    began = time.monotonic()
    try:
        job.recover(wait_for_replacements=0, timeout=45)
        outcome = "success"
    except sennit.Error as error:
        outcome = error.code
    print(f"recover ended as {outcome} after {time.monotonic() - began:.0f} s", flush=True)
os._exit(0)
