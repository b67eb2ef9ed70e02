"""until_notice.py FOLDER TEAM_SIZE [STEP]: restores, saves that step, and waits for notice."""

import os
import sys
import time

from meeting import start_together

import sennit

folder, team_size, *steps = sys.argv[1:]
slot = os.environ["SENNIT_JOB_RANK"]
os.write(1, f"pid {slot} {os.getpid()}\n".encode())
start_together()
job = sennit.join(survive=True, team_size=int(team_size))
checkpoint = sennit.Checkpoint(job, folder=folder)
restored = checkpoint.restore()
for step in map(int, steps):
    checkpoint.save(step=step, data=os.urandom(2_500_000))
os.write(1, f"ready with {restored.get('step')}\n".encode())
while os.path.exists("held") or not job.should_resize(job.size):
    time.sleep(0.05)
job.resize(job.size)
assert job.recover().has_left
