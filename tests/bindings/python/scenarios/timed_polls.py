"""Rank 0 polls for a message that rank 1 holds, with a timeout that is shorter than the round trip."""

import asyncio
import contextlib
import sys
import time

import sennit

job, loop = sennit.join(unexpected_messages=16), asyncio.new_event_loop()
if job.rank == 1:
    for send in [job.send(0, tag, b"x") for tag in [1] * 20 + [2]]:
        send.wait()
else:
    while job.peek(1, 2).wait() is None:
        pass
    assert job.statistics()["unexpected_held"] > 0
    done, start = None, time.monotonic()
    while done is None:
        assert time.monotonic() - start < 15
        request = job.receive(1, 2, bytearray(1))
        with contextlib.suppress(TimeoutError):
            if sys.argv[1] == "wait":
                done = request.wait(0.05)
            else:
                done = loop.run_until_complete(asyncio.wait_for(request, 0.05))
    print("the loop got the message", flush=True)
    for request in [job.receive(1, 1, bytearray(1)) for _ in range(20)]:
        request.wait()
job.barrier()
