"""Once the file `cut` exists, two threads of rank 2 call `refresh` without a pause for longer than the peer timeout."""

import os
import pathlib
import threading
import time

import sennit


def wait_for(name: str) -> None:
    while not os.path.exists(name):
        time.sleep(0.05)


def keep_refreshing() -> None:
    end = time.monotonic() + 10
    while time.monotonic() < end:
        job.refresh()
    os.write(1, b"refreshed\n")


job = sennit.join()
job.barrier()
os.write(1, b"joined\n")
wait_for("cut")
if job.rank == 2:
    threads = [threading.Thread(target=keep_refreshing) for _ in range(2)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    pathlib.Path("end").touch()
wait_for("end")
