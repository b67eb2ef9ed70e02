"""The polling loop of docs/api.md, on `next_write`. Three writes land, one after the other, while the target does
other work."""

import sys

import numpy as np

import sennit

target, writer = sennit.Endpoint("127.0.0.1:0"), sennit.Endpoint("127.0.0.1:0")
region, got = target.register(np.zeros(1)), []
while len(got) < 3:
    request = target.next_write()
    try:
        got.append(request.wait(0.2).immediate)
    except sennit.TimedOut:
        for number in range(3):
            writer.write(target.address, region.remote, b"x", immediate=number).wait()
        target.peek(sennit.ANY_PEER, 1).wait()  # Any other request of the target's.
    if sys.argv[1] == "del":
        del request
print(got)
