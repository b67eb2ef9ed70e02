"""Each rank closes its job after a collective under loss, and exits without destroying anything."""

import os

import numpy as np

import sennit

job = sennit.join(inject_loss=20)
assert (job.world.all_reduce(np.ones(5000, np.float32)) == job.size).all()
report = f"ok {job.rank} of {job.size}\n"
job.close()
try:
    job.world.barrier()
except sennit.Closed:
    os.write(1, report.encode())
os._exit(0)
