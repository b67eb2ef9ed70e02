"""Two ranks each hold a receive, a send and an unexpected message when their job begins a new epoch."""

import contextlib
import os

import sennit

AWAITED, UNEXPECTED = 1, 2

with sennit.join(survive=True) as job:
    other = 1 - job.rank
    requests = [job.receive(other, AWAITED, bytearray()), job.send(other, UNEXPECTED, b"old")]
    while job.peek(other, UNEXPECTED).wait() is None:
        pass
    with contextlib.suppress(sennit.PeerFailed):
        job.barrier()
    job.recover()

    text = bytearray(3)
    job.inject(other, UNEXPECTED, b"new")
    job.receive(sennit.ANY_PEER, UNEXPECTED, text).wait()
    assert text == b"new", text
    for request in requests:
        with contextlib.suppress(sennit.PeerFailed):
            request.wait(0)
            raise AssertionError("an operation of the old epoch succeeded")
    os.write(1, f"ok {job.rank} of {job.size}\n".encode())
