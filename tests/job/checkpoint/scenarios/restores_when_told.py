"""Joins, and restores once the file "go" exists."""

import os
import time
from pathlib import Path

import sennit

job = sennit.join(survive=True)
checkpoint = sennit.Checkpoint(job, folder="night")
Path("joined").touch()
while not Path("go").exists():
    time.sleep(0.05)
checkpoint.restore()
os.write(1, b"restored\n")
job.finish()
