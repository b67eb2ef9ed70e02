"""Says when a spare waits, and never takes it in."""

import time

import sennit

job = sennit.join(survive=True)
while not job.should_resize():
    time.sleep(0.1)
print("has a spare", flush=True)
time.sleep(600)
