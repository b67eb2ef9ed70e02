"""Says when a spare waits, and never takes it in."""

import os
import time

import sennit

job = sennit.join(survive=True)
while not job.should_resize():
    time.sleep(0.1)
os.write(1, b"has a spare\n")  # In one piece, since two ranks share the log.
time.sleep(600)
