"""Two ranks send each other 1 MiB again and again, and print the error that ends it."""

import os
import threading
import time

import sennit

job = sennit.join()
peer = 1 - job.rank
for request in job.receive(peer, 0, bytearray(1)), job.send(peer, 0, b"x"):
    request.wait()
job.barrier()


def repeat(sends: bool) -> None:
    buffer = bytearray(1 << 20)
    try:
        while True:
            (job.send if sends else job.receive)(peer, 1, buffer).wait()
            time.sleep(0.1 * sends)
    except sennit.Error as error:
        os.write(1, f"failed: {error}\n".encode())


threading.Thread(target=repeat, args=[True]).start()
os.write(1, f"pid {job.rank} {os.getpid()}\n".encode())
repeat(False)
